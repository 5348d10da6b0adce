# Without open-in-view, the outer flush overwrites an inner booking of its `beforeCompletion` hook

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, under open-in-view. Release 0.3.0 has it too.
- **Symptom:** A booking increments a column. A Spring synchronization's `beforeCompletion` calls a `REQUIRES_NEW` booking, which increments it in its own copy: 2 on xalog and 1 in PostgreSQL.
- **Cause:** The outer transaction stopped owning its `EntityManager` before Hibernate's flush, so the inner commit compared its value with the unflushed one.
- **Fix:** The transaction now remains the owner while it is active. That refuses the outer commit under open-in-view. It also keeps the change of a hook's failed booking from committing.
- **Without open-in-view:** Spring unbinds and closes the transaction's `EntityManager` before the hook. The transaction now records its holders in its own, earlier `beforeCompletion`, and [a closed session stays readable](completion-hook-drops-outer-change.md) until its flush.
- **Test:** In `InnerUpdateTest`, `outerFlushDoesNotOverwriteTheBookingOfACompletionHook`, its form `WithoutOpenInView`, and `changeOfAFailedBookingInACompletionHookIsNotCommitted` failed without the fix.
