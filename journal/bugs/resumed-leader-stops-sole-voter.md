# One heartbeat of a replaced leader stopped a sole voter for 10 s

Status: fixed
Scripts: groups/resumed-leader-stops-sole-voter

- **Found by:** a model tester.
- **Symptom:** a leader is paused, the group shrinks to one voter, and that restarts. When the former leader resumes, the sole voter calls its own disk old, and serves nothing for 10 s.
- **Cause:** it took any leader of several voters as evidence that its disk is from before the group grew.
- **Fix:** it ignores a leader whose version precedes its own change to one voter.
- **Test:** `a_sole_voter_steps_down_only_for_a_leader_from_after_its_change_to_one_voter` in `crates/xalog-replication/src/control/tests.rs`. The script waits for the demotion of a paused voter, so it needs a survivor's restart first.
