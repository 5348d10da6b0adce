# The last leader's disk lacks acknowledged commits

Status: fixed
Scripts: groups/last-leaders-disk-lacks-commits

- **Found by:** a model tester, on real processes.
- **Symptom:** the leader's volume stalls briefly, and only that disk remains. The runbook says that `accept-data-loss` on it loses nothing, but it lacks every commit of the stall.
- **Cause:** a quorum of followers [committed without the leader's sync](../commit-path.md).
- **Fix:** every commit waits for that sync again. It still overlaps with the followers'.
- **Options that lost:** rewording the runbook weakens the promise.
- **Cost:** a stall of the leader's disk delays commits until it ends, or until the leader steps down after 1 s. This was not measured again. When the mechanism was added, one run each had a prepare's p99 at 5.5 ms without sending ahead and 5.1 with it on one disk, and at 9.3 and 4.0 on emulated disks that stall independently. Both variants let the followers commit the batch in progress, so the cost is at least that.
- **Test:** `followers_commit_nothing_before_the_sync_of_the_leader` in the simulation's `directed_tests/follower_quorums.rs`.
- **Changed tests:** it replaces `commits_of_the_followers_alone_are_readable_and_survive_the_leader` and `backup_and_its_cut_have_the_commits_that_the_leader_has_not_synced`, which required such commits. The two planted bugs that confused the committed and the durable sequence are gone, because those are now equal.
