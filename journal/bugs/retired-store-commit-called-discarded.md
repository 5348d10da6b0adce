# `resolve` calls a commit discarded on every store, although a retired store has it

Status: fixed
Scripts: none

- **Found by:** a model, by reading [an earlier fix](resolve-calls-restored-fleet-not-atomic.md). The test reproduces it.
- **Symptom:** One participant of a logged commit is retired, and the other has lost its branch in an accepted loss. `resolve` listed the transaction as discarded everywhere, and exited with 0.
- **Cause:** Retired stores were removed from the participants before these were asked, so no answer counted as no branch.
- **Fix:** They stay in the list, and a commit with one is never called discarded. The missing branch is a conflict, and `resolve` exits with 9.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `commit_that_a_retired_store_may_have_is_not_reported_as_discarded`.
