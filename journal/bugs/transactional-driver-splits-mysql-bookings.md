# With TransactionalDriver and MySQL, an acknowledged booking loses its row

Status: fixed
Scripts: java20/transactional-driver-splits-mysql-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** Six threads book on a node and MySQL without faults, and some committed bookings have no row.
- **Cause:** Narayana has no modifier for the name that Connector/J reports. [The refusal](transactional-driver-splits-bookings.md) of a connection without a modifier covered only PostgreSQL.
- **Fix:** It covers every database. The script reports no violation. Imported transactions remain open in that entry.
- **Cost:** Each database without a built-in modifier needs the `putModifier` call. With it, two runs on MySQL split no booking, but rolled back 56% and 85% of them, where the workload asks for 25%. The likely cause is that MySQL cannot join a branch again after `close()`.
- **A lead that was no bug:** With the modifier, the tester's fuzzer exhausted the driver's pool and hung. The driver returns the same object for each borrow in a transaction and counts them, and the fuzzer closed that object once. With one `close()` for each borrow, all seven runs of 8 s finished without a violation.
- **Test:** `DatabaseBranchTest.transactionalDriverWithoutAModifierIsRefusedForAnyVendor`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
