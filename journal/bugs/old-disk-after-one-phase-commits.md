# The decision log never learns of one-phase commits, so an old disk takes transactions

Status: fixed
Scripts: coordinator/old-disk-after-one-phase-commits

- **Found by:** a model tester.
- **Symptom:** After a one-phase commit and `close`, a disk from before it was accepted, and the only slot was sold twice.
- **Cause:** History points were logged only with two-phase commits.
- **Fix:** They are logged every 50 ms if one has changed, and at `close`. Cost: up to 20 small syncs a second of the decision log, off the request path.
- **Test:** `crates/xalog-coordinator/tests/in_process/pins.rs`, `disk_that_lacks_a_one_phase_commit_is_refused`.
