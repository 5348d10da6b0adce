# The fleet check passes a split fleet if a restored group is listed by a follower's address

Status: fixed
Scripts: operators/fleet-check-passes-with-follower-address

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** One of two stores was restored, and `xalog status --endpoints` named it by a follower. The command exited with 0.
- **Cause:** A follower reports no timeline, so the check left its store out.
- **Fix:** With several endpoints, the check also asks the leader of each that is a single follower, and fails if it cannot. A leader that is listed as well counts once.
- **Cost:** `status` of several followers fails while their leader is unreachable.
- **Test:** `a_check_finds_the_leader_of_a_restored_group_that_is_listed_by_a_follower` in `end_to_end/fleet/timelines.rs`.
