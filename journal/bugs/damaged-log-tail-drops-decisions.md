# Damage at the end of the Java decision log silently drops its decisions

Status: fixed
Scripts: java2/damaged-log-tail-drops-decisions

- **Found by:** a model tester, in the new decision log.
- **Symptom:** the file's last blocks were zeroed or had a flipped bit. The JVM started, and rolled back PostgreSQL's half of a committed booking.
- **Cause:** any invalid tail counted as one torn write.
- **Fix:** the file's first block holds its synced length. It is updated after each sync and before the commit continues, and a shorter file is refused. A marker at a clean stop would miss a killed JVM, and counting headers would miss zeros. Cost: each sync writes a second block. The length has no sync of its own, so after a power loss, damage to the very last batch can still pass for a torn write.
- **Test:** `DecisionLogTest.lossOfTheLastSyncedBatchesIsRefused`.
