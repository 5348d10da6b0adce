# A booking that times out fails with a non-retryable DUPLICATE_XID

Status: fixed
Scripts: known/known-b63-timeout-gives-duplicate-xid

- **Found by:** a model reviewer; a model tester reproduced it.
- **Symptom:** With a resource for each store, `Retries` gave up after one attempt.
- **Cause:** The first branch's rollback sends its siblings' early, and one overtook that sibling's first request. Only the manager's own call recorded the rollback, so the refusal looked like a reused XID.
- **Fix:** The early rollback is recorded before it is sent. No cost.
- **Test:** `NarayanaTest.operationThatItsSiblingsRollbackHasOvertakenIsRetryable`.
