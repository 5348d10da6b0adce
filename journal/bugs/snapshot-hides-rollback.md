# A snapshot erased the evidence that a mirror was rolled back

Status: fixed
Scripts: none

- **Found by:** a simulation, in the test of [another fix](repaired-mirror-loses-its-tip.md).
- **Symptom:** a mirror restarts on an old image during its catch-up, and no call of the node fails, as when the node is paused between two calls. The node filled that image and counted it without a witness. Had a successor used the mirror meanwhile, the replaced node would have served old rows.
- **Cause:** only a handshake compares a mirror with what it has confirmed, and a transport reconnects without one. A batch must continue the mirror's tip, but a snapshot needs nothing.
- **Fix:** a process refuses to install a snapshot until it has answered a promise or a vote. The node then begins a new session. A random ID of the process in each `Install` would also cover a change of the membership at that very moment, whose promise follows no handshake, at the price of another field in the protocol.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `a_snapshot_does_not_hide_a_rollback_during_its_transfer`.
