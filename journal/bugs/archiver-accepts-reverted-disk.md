# The archiver continues from an old disk

Status: fixed
Scripts: followup/archiver-accepts-reverted-disk

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A single node restarted on an older copy of its disk. `latest` then restored 10 bookings on it and 20 on its partner, without a warning.
- **Cause:** A store that lacked the archived position was treated like one whose history had expired, and got a new chain.
- **Fix:** Rounds stay incomplete until the store has that position again, has a new timeline, or the archiver has `--accept-history-change`. A plan warns if its chain began with such a loss, as those of 0.3.0 may. The archiver does not mark the store stale, because it may have been given a copy's archive.
- **Cost:** No time is restorable until an operator acts.
- **Replaced test:** `a_store_with_an_old_disk_starts_a_new_chain` asserted the bug. Its successor makes the same checks after the loss is accepted.
- **Test:** `no_time_of_an_old_disk_is_restorable_until_its_loss_is_accepted` in `replication/archive/ownership.rs`.
