# The systemd unit killed a leader before its handover had ended

Status: fixed
Scripts: none

- **Found by:** a model, by calculation for seven voters. A group has at most five, but the bound is exceeded there too. It was not shown on real processes.
- **Symptom:** systemd sends SIGKILL after 10 s. A leader waits up to 5 s for a demotion, 9 s for its handover, 3 s for each of two stalled candidates and 1 s for its notice. Killed before the last campaign, it cannot vote, and its restart then needs the stalled voters. Nothing is lost.
- **Cause:** Those waits were added after `TimeoutStopSec=10`.
- **Fix:** `deploy/xalog.service` waits 30 s, as Kubernetes does by default.
- **Test:** `the_systemd_unit_waits_for_the_longest_handover` in `crates/xalog-replication/src/tuning.rs` compares the unit with those 21 s.
