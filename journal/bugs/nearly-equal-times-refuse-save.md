# An inner `save` is sometimes refused if a collection has nearly equal times

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, as a lead on Spring Boot 4.2, with a set of embeddables.
- **Symptom:** 5 of the 54 inner merges of an unchanged entity that ran were refused, and none on 0.3.0. The duplicate keys of the same program also occur on 0.3.0: two of its elements get the same microsecond, and Hibernate 7 adds a unique constraint.
- **Cause:** A stored time that ends with zeros may be a rounded one, so it matches its neighbours. [The comparison with the row](unchanged-inner-save-undoes-other-booking.md) paired elements greedily, and left one without a partner.
- **Fix:** It searches for a complete bipartite matching.
- **Test:** `CollectionChangeTest.innerMergeAcceptsASetOfNearlyEqualTimes` failed without the fix.
