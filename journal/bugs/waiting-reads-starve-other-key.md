# Reads that wait for a key in doubt make another key unwritable

Status: fixed
Scripts: protocol/waiting-reads-starve-other-key

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** Three pollers of two keys kept every writer of the first from committing, while the second was in doubt.
- **Cause:** A `Read` kept its shared locks during each wait.
- **Fix:** Once the holder is 200 ms old, a `Read` of several operations releases its locks, waits for that key alone and starts again. Restarting at every conflict lost, because a read of two busy keys would starve. Cost: such a read copies its operations once.
- **Test:** `a_read_that_waits_for_a_stalled_branch_holds_no_other_key` in `xalog-engine/tests/engine/lock_waits.rs`.
