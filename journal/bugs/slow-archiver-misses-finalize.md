# After a change of leader, `finalize-upgrade` succeeds beside a slow archiver of 0.3.0

Status: fixed
Scripts: dates/slow-archiver-misses-finalize

- **Found by:** a model tester, on real processes.
- **Symptom:** With `--round-interval 5s` or `10s`, the command succeeded after a handover, and the archiver was refused from then on.
- **Cause:** [The first fix](failover-lets-finalize-pass-old-archiver.md) waited 3 s for a call, which covers only the default interval.
- **Fix:** A leader finalizes only once it has led for 12 s, which exceeds the longest interval.
- **Cost:** The command waits up to 12 s after an election or a start, and otherwise no longer waits.
- **Changed test:** `each_leader_waits_for_an_archiver_and_refuses_after_its_call` in `group/outdated_archivers.rs` accepted after 3 s, which was this bug.
- **Test:** That one now requires the wait after 10 s. Only the script has changed the leader of real processes.
