# A torn write of the Java decision log's synced length keeps the JVM from starting

Status: fixed
Scripts: clients7/torn-length-block-refuses-start

- **Found by:** a model tester, with a simulated torn write on real processes.
- **Symptom:** With random bytes in the first block, as a power loss may leave them, registration threw although every decision was intact.
- **Cause:** The [synced length](damaged-log-tail-drops-decisions.md) was overwritten in place, on the assumption that a sector is written atomically.
- **Fix:** Two blocks hold it in turn, and the greater valid one counts. Ignoring an invalid block lost, because a lost tail would then pass too.
- **Test:** `DecisionLogTest.tornSyncedLengthLosesNoRecordAndHidesNoDamage` and `damageToBothSyncedLengthsIsRefused`.
