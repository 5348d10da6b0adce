# A proxy around PostgreSQL's resource hides a caught SQL error, and the booking splits

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that real processes then reproduced.
- **Symptom:** The application enlists a Spring AOP proxy of pgjdbc's `XAResource` after a node, catches an SQL error and commits. The node commits alone, and the caller gets `HeuristicMixedException`.
- **Cause:** [The check for an aborted branch](caught-sql-error-splits-booking.md) followed only fields whose value is an `XAResource` or an `XAConnection`.
- **Fix:** If that finds no connection, `PostgresBranches` searches up to 1,000 objects of any type, `Optional` and `AtomicReference` included. It checks only a resource that holds an XID of this transaction, because the search can reach other connections. [Other wrappers](opaque-wrapper-hides-aborted-branch.md) still split.
- **Cost:** Each commit runs that search for each resource that is neither xalog's nor PostgreSQL's. Its time was not measured.
- **Test:** `DatabaseBranchTest.caughtErrorRollsBackTheBooking` with `enlist-held-database`, and `abortedBranchOfAnotherTransactionDoesNotRollBackTheBooking`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
