# After a rollback, a `save` of the controller's entity undoes another request's booking

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a controller loaded an order and its lines, and a booking that used only xalog rolled back. Another thread booked a line, and the controller saved the order. That booking was then on xalog but not in PostgreSQL. A regression since 0.3.0.
- **Cause:** Every rollback detaches the request's entities, so `save` is a merge, which copies all old values. [The comparison of a merge with its row](unchanged-inner-save-undoes-other-booking.md) covered only suspended entities.
- **Fix:** It also covers those that a rollback has detached. The transaction is refused before any vote.
- **Cost:** Each loaded collection of such an entity gets its own query. [A value that the database has transformed](transformed-value-refuses-save.md) now refuses this merge too.
- **Test:** `InnerUpdateTest.mergeAfterARollbackKeepsAConcurrentUpdate` failed without the fix.
