# A repair that asked a stalled mirror never ended

Status: fixed
Scripts: mirrors/stalled-mirror-blocks-every-repair

- **Found by:** a model tester, on real processes.
- **Symptom:** every read of the damaged value timed out, and every later repair queued behind it, although the other mirror had the batch.
- **Cause:** the mirrors were asked in turn, without a timeout.
- **Fix:** all are asked at once, and each call ends with its mirror's session. The copy of an index table has a timeout for each chunk.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_stalled_follower_does_not_block_a_repair`.
