# A last resource's one-phase commit evades the fleet check

Status: fixed
Scripts: followup/last-resource-commit-evades-fleet-check

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** After a fleet restore, one store prepared and the other committed the same transaction in one phase. The first was restored again alone, and the check passed on a split booking.
- **Cause:** Only a prepare record logged the row of the first vote.
- **Fix:** A one-phase commit logs it too.
- **Cost:** A node cannot tell a last resource from a local write, so after either, no other store can be restored again alone.
- **Changed test:** `one_store_may_be_restored_again_only_until_another_has_voted` allowed that restore after a one-phase commit, and no longer makes the commit.
- **Test:** `a_one_phase_commit_of_a_last_resource_counts_as_a_vote` in `end_to_end/fleet/timelines.rs`.
