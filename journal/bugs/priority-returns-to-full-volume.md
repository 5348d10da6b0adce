# `--leader-priority` kept returning the leadership to a member with a full volume

Status: fixed
Scripts: groups/priority-returns-to-full-volume

- **Found by:** a model tester, on real processes.
- **Symptom:** 70% of the writes got `STORAGE_FULL`, although two voters had space.
- **Cause:** The handover for a priority ignored the successor's space.
- **Fix:** A follower whose space report lacks the reserve and headroom that the leader needs is [unready](priority-hands-over-without-index.md) too.
- **Option that lost:** Suspending its priority, as after a handover for slowness. The outage would recur at growing intervals.
- **Test:** `the_priority_of_a_voter_without_an_index_or_space_has_no_effect` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which failed without the fix. It covers the control plane. Only the tester's script has checked the leader's observation.
