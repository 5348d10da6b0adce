# A `save` of the entity that an inner transaction has saved, changed and returned is refused

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester's random programs, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method calls `order = repository.save(order)`, changes that result, and returns it. The caller sets another property of the result and saves it. That transaction is refused before any vote, also without xalog, although the result has the row's values. 0.3.0 committed it. Without xalog it is a regression of 8f5c8467, and after an inner booking an earlier one.
- **Cause:** [The result is tracked](inner-save-returns-detached-copy.md), so its merge is compared with the stored values of the merge's target. That is the request's outdated instance, not the row. After a booking, that instance's mark as outdated refuses the update, although the merge has made it current.
- **Tried, and undone:** 6aeb52f7 skipped the properties in which the merge's target is marked as outdated. Nothing else compares them with the row, so a model tester's `save` then undid a booking in 9 of 9 programs, and in none without that commit. Comparing them with a read of the row is untried.
- **Workaround:** `refresh` the controller's entity and change that one, or make both changes in one transaction.
- **Test:** `InnerMergeResultTest.knownBugMergeOfTheCurrentResultOfAnInnerMergeIsRefused`. The form with a booking has no test.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
