# A booking drops its change to an entity that a failed transaction has loaded lazily

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, as a lead, and a generator of random programs.
- **Symptom:** Under open-in-view, a transaction loads the controller's proxy or lazy collection, and rolls back. A later booking changes that entity, and commits on xalog alone.
- **Cause:** Only the entities that preceded the failed transaction were tracked as detached.
- **Fix:** `LazyLoads` adds those that the transaction has loaded and that an earlier entity or proxy can reach. Hibernate's load events supply their stored values.
- **Cost:** A transaction beside earlier entities lists their proxies when it begins, and records each entity that it loads. A failed change to such an entity [refuses later bookings](failed-booking-refuses-later-bookings.md) like any other.
- **Options that lost:** Reading the session in Spring's `beforeCompletion` missed the transactions that JTA begins. Tracking every entity of the failed transaction would refuse the next booking for a change that no caller can repeat.
- **Test:** `InnerUpdateTest.changeThroughAProxyThatAFailedTransactionHasLoadedIsRefused`, its form for JTA, and `CollectionChangeTest.changeToAnElementThatAFailedTransactionHasLoadedIsRefused` failed without the fix. `changeToAnEntityThatOnlyAFailedTransactionHeldRefusesNothing` is their control.
