# A follower that has spent its reserve is elected, and the group refuses every delete

Status: fixed
Scripts: final10/full-follower-is-elected

- **Found by:** a model tester, on real processes.
- **Symptom:** A file fills one follower's volume. The leader goes on accepting values, for which that follower spends its reserve, and then crashes. The full follower wins and stays the leader. Values and deletes get `STORAGE_FULL`, although both other members have space. Decisions are served, and nothing is lost.
- **Cause:** `compute_rank` ignores free space, a full leader never hands over, and a follower's reserve pays for values.
- **Fix:** A leader whose own volume has been full for 5 s transfers the leadership, if both followers keep up and each has clearly more space and inodes than values need, also for `index/`. One follower with space is not enough, because a successor needs a mirror with space too. That also keeps the leadership from returning to the full member, and from moving at all among equal volumes. The timeout doubles with each such transfer of a process, in case a report misleads. It covers any full leader, however it was elected. Ranking candidates by their space lost: it would miss a volume that fills later, and the full member may have the latest log. The cost: 5 s of refusals and one more election, which rolls back active branches.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_serves_deletes_after_a_follower_has_spent_its_reserve_and_the_leader_crashes`, and `directed_tests/full_volumes.rs`.
