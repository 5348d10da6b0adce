# A duplicate of a first `Execute` starts a new branch after a restart

Status: no broken promise
Scripts: none (K65)

- **Found by:** a model tester's record checker.
- **Symptom:** The duplicate is answered with `ACTIVE`, although the original was too.
- **Cause:** An active branch has no record, so the restart forgot it.
- **Fix:** None is needed. The restart rolled the first branch back, and the second has a token that the caller does not continue with, so it is never prepared. A duplicate with a completion finds the durable vote or outcome, or is the only copy that took effect. A refusal before the start is not recorded, which is why the protocol has the caller send `Rollback` after any failed `Execute`. K65's misreported commit is in `retry-after-unknown-commit.md`.
- **Test:** `end_to_end/duplicate_requests.rs`, and the simulation's duplicates.
