# A second JVM from one memory image splits the first one's commits

Status: fixed
Scripts: known/known-b83-cloned-jvm-splits-commit

- **Found by:** a model reviewer; a model tester reproduced it with a copied series as the image.
- **Symptom:** A JVM died with one store. Its replacement started from the same image, and acknowledged bookings ended on one of two stores.
- **Cause:** The replacement released the outcomes of the shared series, and a resolver takes a released outcome beside a vote for a rollback.
- **Fix:** A fleet releases an ID only with [proof](../java-memory-images.md) that it alone had the series when it drew that ID.
- **Test:** `MemoryImageTest.resumedFleetReleasesNoOutcomeOfTheOriginal` and `seriesLastsAsLongAsOneStreamLinksItToThePresent`. No real checkpoint was taken.
