# A former leader with only unacknowledged batches is refused as a second history, and never rejoins

Status: fixed
Scripts: groups/unacknowledged-tail-refused-as-second-history

- **Found by:** a model tester, on real processes.
- **Symptom:** A leader with 32 unconfirmed batches was elected again, and backups timed out on it. After a failover it was refused for "records that may have been acknowledged", although none was.
- **Cause:** A follower takes everything before its last 32 batches as confirmed. That limit starts again in each incarnation, and each backup wrote a batch before the new epoch had a quorum.
- **Fix:** A backup first waits until a write quorum has its tip, and only then writes its batch.
- **Option that lost, not built:** Counting within one incarnation. It would discard more batches that may have been acknowledged.
- **Test:** `backups_write_no_record_before_a_quorum_has_the_log` in `xalog-simulation/src/group/directed_tests/damage.rs`.
