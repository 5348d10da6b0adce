# A burst of values is refused although the only follower has room for it

Status: open
Rank: 4
Scripts: none

- **Found by:** a model, in simulation, when [waking the space monitor](new-mirror-with-room-is-noticed-late.md) led to refusals in two tests.
- **Symptom:** Without pauses, a store gets a retryable `STORAGE_FULL` after 201 rows. With pauses it accepts 231. Nothing is lost.
- **Cause:** One interval of the monitor, 100 ms, admits two thirds of the follower's room, because padding is not counted in advance. So a refusal depends on the time of the monitor's run. That this explains the two tests is inferred.
- **Tried:** Waking the monitor at each change of the followers was built again, and caused no refusal in any test of `followers/space.rs`. It was not kept, because a burst changes no follower. Not built: delaying such a record until the next update.
- **Tried later:** Admitting all of the follower's room in one interval. The expected failure then passed, but the padding overfilled the follower, which is worse than a retryable refusal: in `a_refusal_for_the_space_of_the_followers_names_them` it had no room for a file set and commits timed out, and `scattered_deletes_free_a_follower_that_fast_writes_have_filled` failed too. It was undone.
- **Test:** `values_that_fit_on_the_only_follower_are_accepted_within_one_interval_of_the_monitor` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, which is expected to fail.
