# A snapshot erased the evidence that a mirror was rolled back

Status: fixed
Scripts: none

- **Found by:** a simulation, in the test of [another fix](repaired-mirror-loses-its-tip.md).
- **Symptom:** a mirror restarts on an old image during its catch-up, and no call of the node fails, as when the node is paused between two calls. The node filled that image and counted it without a witness. Had a successor used the mirror meanwhile, the replaced node would have served old rows.
- **Cause:** only a handshake compares a mirror with what it has confirmed, and a transport reconnects without one. A batch must continue the mirror's tip, but a snapshot needs nothing.
- **First fix, which lost:** a process refused to install a snapshot until it had answered a promise or a vote. But `add-mirror` sends a promise that follows no handshake. If that came before the next heartbeat, the new process accepted a pending checkpoint and counted without a witness, in 15 of 20 simulated timings.
- **Fix:** each start of a mirror or a member has a random ID, which the handshake learns. `Install` names it, and any other process refuses. The node then begins a new session. It costs two fields in the protocol.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `a_snapshot_does_not_hide_a_rollback_during_its_transfer` and `a_checkpoint_does_not_hide_a_rollback_during_a_change_of_the_membership`.
