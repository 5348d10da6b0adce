# A voter with `--leader-priority` won elections while it was far behind

Status: fixed
Scripts: groups/priority-elects-lagging-voter

- **Found by:** a model tester, on real processes.
- **Symptom:** It had to copy 150 MiB first, and a failover took 25 s beside three current voters.
- **Cause:** The rank has the priority before the tip.
- **Fix:** A member announces priority 0 if it had not caught up at the leader's last call. The tip then decides.
- **Option that lost:** `has_caught_up` in the rank. It changes during an election, so two members campaigned at once, and a paused member outranked one that had noticed 2 s without a leader. Two existing tests showed that.
- **Test:** `a_lagging_voter_with_a_priority_does_not_win_an_election` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which failed without the fix.
