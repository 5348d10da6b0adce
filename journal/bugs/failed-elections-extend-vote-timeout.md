# A stalled candidate could block elections for 96 s

Status: fixed
Scripts: none

- **Found by:** a model reviewer, by reading.
- **Symptom:** a member loses five elections at once, as on a full volume, and its disk stalls in the sixth. The others wait for a candidate, here for 96 s. Nothing is lost.
- **Cause:** [the fix for slow syncs](slow-syncs-block-election.md) doubled the timeout after every failure.
- **Fix:** only a timeout doubles it. So 96 s follow only 93 s in which the same member timed out and nobody led. A shorter limit would bring back the livelock on slow disks.
- **Test:** `crates/xalog-replication/src/group/election.rs`, `only_timeouts_extend_the_wait_for_a_candidate`. The stall itself is in no test.
