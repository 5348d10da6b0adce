# A snapshot erased the evidence that a mirror was rolled back

Status: open, in part
Scripts: none

- **Found by:** a simulation, in the test of [another fix](repaired-mirror-loses-its-tip.md).
- **Symptom:** a mirror restarts on an old image during its catch-up, and no call of the node fails, as when the node is paused between two calls. The node filled that image and counted it without a witness. Had a successor used the mirror meanwhile, the replaced node would have served old rows.
- **Cause:** only a handshake compares a mirror with what it has confirmed, and a transport reconnects without one. A batch must continue the mirror's tip, but a snapshot needs nothing.
- **Fix:** a process refuses to install a snapshot until it has answered a promise or a vote. The node then begins a new session. A random ID of the process in each `Install` would also cover a change of the membership at that very moment, whose promise follows no handshake, at the price of another field in the protocol.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `a_snapshot_does_not_hide_a_rollback_during_its_transfer`.

## What remains

The only mirror restarts on an old image, and `add-mirror` changes the membership before the next heartbeat, which comes every 0.5 s. The new process answers the promise of that membership, and then accepts a pending checkpoint. It counts without a witness. The simulation showed that in 15 of 20 timings, and refused the mirror in all 20 without `add-mirror`. It needs a node that has not seen its stream of batches end, and was not tried on real processes. The process ID in `Install` is left to try.

`a_checkpoint_does_not_hide_a_rollback_during_a_change_of_the_membership` in `mirror_open_bugs.rs` is expected to fail.
