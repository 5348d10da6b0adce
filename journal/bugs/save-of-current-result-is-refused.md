# A `save` of the entity that an inner booking has saved, changed and returned is refused

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester's random programs, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking calls `order = repository.save(order)`, changes that result, and returns it. The caller sets another property of the result and saves it. That transaction is refused before any vote, although the result has the row's values. 0.3.0 committed it. [The form without xalog](outdated-original-refuses-save-of-result.md) is fixed.
- **Cause:** The merge's target is the request's outdated instance. After a booking, that instance's mark as outdated refuses the update, although the merge has made it current. No fix has been tried.
- **Workaround:** `refresh` the controller's entity and change that one, or make both changes in one transaction.
- **Test:** `InnerMergeResultTest.knownBugMergeOfTheCurrentResultOfAnInnerBookingIsRefused`.
