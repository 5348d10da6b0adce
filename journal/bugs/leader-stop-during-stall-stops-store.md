# A leader's SIGTERM during a short stall of a follower's disk stops the store until that leader returns

Status: fixed
Scripts: none

- **Found by:** a model tester, in one run on real processes. 0.3.0 served after 0.2 s.
- **Symptom:** The stall ends, and two members are healthy, but the voters are the stopped leader and the other follower.
- **Cause:** The leader demotes the stalled voter, because [its own return would otherwise wait for that disk](handover-beside-stalled-voter-stops-store.md). It knows neither how long the stall lasts nor when it returns.
- **Fix:** [A stalled voter is a witness](shutdown-beside-unnoticed-stall-stops-store.md), so that demotion is removed.
- **Test:** `a_shutdown_does_not_demote_a_voter_with_a_stalled_disk` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
