# The elements that an inner `save` fetches are not tracked, and lose a booking's change

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes. It was a regression of e7758475.
- **Symptom:** After `order = repository.save(order)` in an inner transaction, a booking changed a line in its own copy, and a later `save` of `order` silently undid that. A booking's change to `order.getLines().get(0)` was also dropped.
- **Cause:** The merge fetched the result's cascading collection, but the starter tracks only the result itself.
- **Fix:** That fetch is undone.
- **Cost:** [The result cannot read that collection](inner-save-result-lacks-collection.md).
- **Test:** `SuspendedMergeTest.knownBugResultOfAnInnerMergeLacksItsCascadingCollection` requires the collection to be unloaded, and the same program read it in e7758475. No test runs the two bookings.
