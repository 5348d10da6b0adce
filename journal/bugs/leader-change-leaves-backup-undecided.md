# A change of leader in any store after the cut leaves a backup's transactions across applications undecided

Status: fixed
Scripts: cuts/leader-change-leaves-backup-undecided

**Found by:** a model tester, on real processes.

**Severity:** `backup` warns and exits with 0, and its restore asks for decisions that the manager has forgotten. Nothing is decided wrongly.

**Promise:** docs/backup.md: "After a change of leader, the command takes another cut", and it "waits up to `--timeout` for the decision".

**Trigger:** a booking of two applications is half committed in the cut. A group that it does not use transfers its leadership before the backup's last query. By reading, that window includes the copy of every larger store. A single node's restart during the wait did the same in 1 of 3 runs of a second script.

**Expected:** the commit is recorded. **Got:** the wait ends, with no decision.

**Runs:** 2 of 2; `--control` 0 of 1.

**0.3.0:** counts the foreign commit. This is a gap in the fix of 6ccfa85d, and no regression of that commit.

**Cause:** `LiveStores.clients` use `store.leader_address`, and `query_stores` gives up at the first error.

**Fix:** After a failed query, `backup` searches the store's members for the leader of that store ID, and repeats the query until its deadline. `adds_only_commits` checks that leader's history as before.

**Cost:** If a store stays unreachable, a backup with such a transaction waits for `--timeout` before it warns.

**Test:** `backup_commits_a_transaction_of_two_applications_unless_it_has_a_vote_after_the_cut` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` restarts a store during the wait. The script with the transfer of leadership passes too.
