# One follower with slow syncs filled the leader's volume

Status: fixed
Scripts: core7/slow-follower-fills-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** one follower's syncs take 150 ms, and the volumes are half full of live rows. It kept up with the batches and showed no error, but over 90% of the writes got `STORAGE_FULL`. Nothing was lost.
- **Cause:** a background snapshot syncs each chunk of 128 KiB, so the cleaner's output reached it at under 2 MB/s. The cleaner waited for every follower without an error, even on a full volume.
- **Fix:** while the cleaner waits for a follower, its chunks have 4 MiB. That alone only delayed the refusals, from 20 s to 50 s in one run. So once space is urgent, and another member keeps up, the follower is reported as too slow, and is left behind like a failed one. In three runs with both, 23 to 37 of over 5,000 writes were refused. The cleaner's throttle still cut the rate to between a seventh and a third for the first 20 s. The cost: batches can queue behind larger chunks meanwhile, and the slow follower may have to discard its copy and catch up.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/slow_disk.rs`, `the_cleaner_leaves_a_slow_follower_behind_when_the_volume_of_the_leader_is_full`, and `an_urgent_transfer_sends_the_largest_chunks` in `transfer.rs`.
