# A change of leader in any store after the cut leaves a backup's transactions across applications undecided

Status: open
Rank: 4
Scripts: cuts/leader-change-leaves-backup-undecided

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** `backup` warns and exits with 0, and its restore asks for decisions that the manager has forgotten. Nothing is decided wrongly.

**Promise:** docs/backup.md: "After a change of leader, the command takes another cut", and it "waits up to `--timeout` for the decision".

**Trigger:** a booking of two applications is half committed in the cut. A group that it does not use transfers its leadership before the backup's last query. By reading, that window includes the copy of every larger store. A single node's restart during the wait did the same in 1 of 3 runs of a second script.

**Expected:** the commit is recorded. **Got:** the wait ends, with no decision.

**Runs:** 2 of 2; `--control` 0 of 1.

**0.3.0:** counts the foreign commit. This is a gap in the fix of 6ccfa85d, and no regression of that commit.

**Cause:** `LiveStores.clients` use `store.leader_address`, and `query_stores` gives up at the first error.

**Suggested fix (untested):** in `back_up_fleet`, pass `store.endpoint` to `AdminClient::new`, which then follows the leader among the listed members. `adds_only_commits` already checks the store and its history. Also repeat a failed query until the deadline.

**Test:** [`reproductions/cuts/leader-change-leaves-backup-undecided`](../../reproductions/cuts/leader-change-leaves-backup-undecided/run), which is expected to fail.
