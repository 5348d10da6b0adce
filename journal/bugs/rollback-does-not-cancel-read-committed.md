# A rollback does not end a wait that holds no lock

Status: fixed
Scripts: protocol/rollback-does-not-cancel-read-committed, record/rollback-leaves-read-committed-waiting

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A `read_committed` operation stayed pending until its lock timeout. So did an increment that waited for decisions, which no script showed.
- **Cause:** The end of a branch woke only the waits that the lock table knew by owner.
- **Fix:** Every wait also ends with its workspace.
- **Test:** `a_rollback_ends_a_wait_that_holds_no_lock` in `xalog-engine/tests/engine/lock_waits.rs`.
