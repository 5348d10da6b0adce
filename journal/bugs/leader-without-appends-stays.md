# A leader whose heartbeats arrived but whose batches did not was never replaced

Status: fixed
Scripts: groups/leader-without-appends-stays

- **Found by:** a model tester, on real processes.
- **Symptom:** After an MTU mismatch on the leader, nothing committed until it was killed.
- **Cause:** Waiting for a write quorum had no timeout.
- **Fix:** A leader steps down if no write quorum has confirmed a further batch for 3 s, its sessions with too many followers fail after that, and followers whose logs have not stalled are an election quorum. It then neither votes nor campaigns for 3 s, because its longer log would win, or would have to be adopted over the same link. Its priority is suspended. The script's outage is 6.6 s, of which 6 s are the connection's timeout.
- **Option that lost:** A timeout alone. It would replace a leader that sends a long catch-up, or whose followers' disks are slow.
- **Compatibility:** A follower of 0.3.0 does not say whether its log has stalled, and so counts for no such step-down.
- **Test:** `a_leader_whose_sessions_fail_is_replaced_once_despite_its_priority` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which failed without the fix. `a_leader_stays_while_its_followers_catch_up_or_their_disks_stall` checks the other direction.
