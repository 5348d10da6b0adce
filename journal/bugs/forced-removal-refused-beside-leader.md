# A forced removal is refused beside a leader without a quorum

Status: fixed
Scripts: groups/forced-removal-refused-beside-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** after a demotion, a survivor is lost. The command on the remaining follower says that the removal needs no force, while the store is down.
- **Cause:** a leader that every quorum needs never steps down, and a follower forces nothing beside a leader.
- **Fix:** the command asks that leader to step down, which it does only without a quorum.
- **Options that lost:** sending the forced removal to the leader too. If that had just stepped down, two members would each become the only voter.
- **Test:** `a_follower_forces_a_removal_beside_a_leader_without_a_quorum` in `crates/xalog/tests/replication/membership.rs`.
