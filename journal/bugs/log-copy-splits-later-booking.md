# A restored copy of the decision log splits a booking that began after the copy

Status: fixed
Scripts: known/known-h7-log-copy-splits-later-booking

- **Found by:** a model reviewer; a model tester reproduced it.
- **Symptom:** The log was copied at the end of a burst. A booking began 5 s later, and its JVM died between two commits. Recovery on the copy rolled xalog's half back.
- **Cause:** A busy log [recorded numbers in advance](../java-two-phase-cost.md), and recovery presumed a rollback for all of them.
- **Fix:** The log records only transactions that have begun. Cost: a short two-phase transaction again waits for a sync before its first prepare. The reservation had gained 17%. The format is unchanged.
- **Lost options:** Skipping withdrawn numbers only shortens the interval. Presuming nothing for a reserved number would leave every booking of a crashed, busy JVM to an operator.
- **Test:** `TransactionRangesTest.copyCoversNoTransactionThatBeginsLater`. That class's three tests asserted the reservation, and were replaced.
