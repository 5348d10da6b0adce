# Without open-in-view, the outer flush overwrites an inner booking of its `beforeCompletion` hook

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, under open-in-view. Release 0.3.0 has it too.
- **Symptom:** A booking increments a column. A Spring synchronization's `beforeCompletion` calls a `REQUIRES_NEW` booking, which increments it in its own copy: 2 on xalog and 1 in PostgreSQL. Use `beforeCommit` instead.
- **Cause:** The outer transaction stopped owning its `EntityManager` before Hibernate's flush, so the inner commit compared its value with the unflushed one.
- **Tried:** The transaction now remains the owner while it is active. That refuses the outer commit under open-in-view. It also keeps the change of a hook's failed booking from committing.
- **What remains:** Without open-in-view, Spring unbinds and closes the transaction's `EntityManager` before the hook, so the inner transaction sees none of its entities. A fix must capture its persistence context earlier.
- **Test:** `InnerUpdateTest.knownBugCompletionHookBookingIsKeptWithoutOpenInView`. `outerFlushDoesNotOverwriteTheBookingOfACompletionHook` and `changeOfAFailedBookingInACompletionHookIsNotCommitted` failed without the partial fix.
