# A waiting `finalize-upgrade` succeeds beside a running archiver of 0.3.0 after a change of leader

Status: fixed
Scripts: ages/failover-lets-finalize-pass-old-archiver

- **Found by:** a model tester, on real processes.
- **Symptom:** The command was refused, retried, and succeeded after a restart or a handover. The archiver was refused from then on.
- **Cause:** The archiver's last call is in one member's memory for 10 s, and the command repeated the refusal until it found a gap.
- **Fix:** The refusal is final, with status 4, and outlasts the longest round interval. Each new leader first [waits 12 s for a call](slow-archiver-misses-finalize.md). Logging the archiver's release lost, because nothing would show that it has been upgraded or removed.
- **Wrong guess:** The report also named `--round-interval 30s`, and tracking the archiver's connection was built for that. The archiver refuses that interval, so none had run. It accepts 10 s, which a wait of 3 s then missed.
- **Cost:** The command waits up to 12 s for a new leader, and is refused for 12 s after the old archiver's last call.
- **Changed test:** `finalize_upgrade_waits_for_the_upgrade_of_an_archiver` in `replication/archive.rs` now requires status 4, and repeats the command after the archiver's upgrade.
- **Test:** That one, and `each_leader_waits_for_an_archiver_and_refuses_after_its_call` in `group/outdated_archivers.rs`.
