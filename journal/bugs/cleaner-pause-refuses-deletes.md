# One slow follower makes a nearly full leader refuse values and deletes

Status: fixed
Scripts: pauses/cleaner-pause-refuses-deletes

- **Found by:** a model tester, on real processes, as a regression of [the cleaner's pause for a catch-up](follower-never-rejoins-full-group.md).
- **Symptom:** Beside a follower with a round trip of 300 ms, the leader refused values for about 8 s, and in some runs deletes of existing rows for about 6 s.
- **Cause:** The cleaner waited for 5 s whatever the free space, so the load used it up, and then the reserve.
- **Fix:** The pause is removed, which reopens its bug. That entry has the attempt to shorten it instead. One run of the tester's script then refused no request, against 796 before.
- **Test:** `a_follower_that_cannot_catch_up_causes_no_refusal_of_deletes_on_a_nearly_full_leader` in `crates/xalog-simulation/tests/simulation/followers/refill.rs`. It was not run with the pause, so only the script has shown the bug.
