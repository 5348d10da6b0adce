# The coordinator moves a `read_committed` get before the lock that guards it

Status: fixed
Scripts: coordinator/reordered-read-committed

- **Found by:** a model tester.
- **Symptom:** `[get_for_update("lock"), get_committed("balance")]` on one node returned a balance from before the lock holder's commit.
- **Cause:** Operations were sorted by key to avoid deadlocks. That is sound only for operations that keep a lock.
- **Fix:** A branch with such a get keeps its order, as one with a scan does. Cost: two such branches can deadlock until the lock timeout.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `read_committed_get_runs_after_the_lock_that_precedes_it`.
