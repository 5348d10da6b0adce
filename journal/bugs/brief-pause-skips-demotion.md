# Beside a silent voter, a SIGTERM during a short pause of the other survivor skipped the demotion

Status: fixed
Scripts: shutdowns/brief-pause-skips-demotion

- **Found by:** a model tester, on real processes.
- **Symptom:** The member exited at once, and its next process waited for the silent voter. 0.3.0 does not have it.
- **Cause:** `should_delay_shutdown` required a write quorum of responsive voters, and 0.4 s of silence ended the wait.
- **Fix:** A voter counts if its latest heartbeat was admitted and nothing shows that its process has ended. The quorum must exclude the voter to be demoted, so one of two voters does not wait.
- **Cost:** A member that is cut off from all others takes 5 s to stop.
- **Test:** `a_shutdown_during_a_pause_of_the_other_survivor_waits_for_the_demotion` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
