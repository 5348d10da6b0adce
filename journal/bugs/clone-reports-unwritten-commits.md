# With two JVMs from one memory image, commit() returns without writing

Status: fixed
Scripts: known/known-b83-clone-reports-unwritten-commits

- **Found by:** a model reviewer; a model tester reproduced it with a copied series as the image.
- **Symptom:** Half of all acknowledged bookings were on no store.
- **Cause:** Both fleets drew the same XIDs. The later one withdrew its refused vote, found the other's commit, and reported it as its own.
- **Fix:** Each XID of a fleet or a local transaction has a random branch qualifier, and a resumed fleet draws a new series. [The design](../java-memory-images.md) has the options and the cost.
- **Test:** `MemoryImageTest.resumedFleetCommitsItsOwnWrites` and `unansweredCommitIsNotTakenForThatOfTheOriginal`. No real checkpoint was taken.
