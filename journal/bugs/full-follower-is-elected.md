# A follower that has spent its reserve is elected, and the group refuses every delete

Status: open
Scripts: final10/full-follower-is-elected

- **Found by:** a model tester, on real processes.
- **Symptom:** A file fills one follower's volume. The leader goes on accepting values, for which that follower spends its reserve, and then crashes. The full follower wins and stays the leader. Values and deletes get `STORAGE_FULL`, although both other members have space. Decisions are served, and nothing is lost.
- **Cause:** `compute_rank` ignores free space, a full leader never hands over, and a follower's reserve pays for values.
- **Fix:** None was tried, for lack of time. Left to try: let a full leader transfer the leadership to a follower that reports more space.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_serves_deletes_after_a_follower_has_spent_its_reserve_and_the_leader_crashes`, expected to fail.
