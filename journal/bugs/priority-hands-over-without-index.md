# A healthy leader handed over to a `--leader-priority` voter that had no index yet

Status: fixed
Scripts: groups/priority-hands-over-without-index

- **Found by:** a model tester, on real processes.
- **Symptom:** The successor rebuilt its index from the whole log while nothing was served.
- **Cause:** Only its log's tip counted.
- **Fix:** The leader lists each follower whose process has not installed one of its checkpoints in `unready_ids`. The priority of such a member counts as 0, in handovers and in the next election.
- **Cost:** The handover follows the first file transfer.
- **Test:** `the_priority_of_a_voter_without_an_index_or_space_has_no_effect` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which failed without the fix. It covers the control plane. Only the tester's script has checked the leader's observation.
