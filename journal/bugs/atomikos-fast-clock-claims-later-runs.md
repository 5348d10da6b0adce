# A clock that was once ahead makes a copy of an Atomikos log claim later runs

Status: fixed
Scripts: java8/atomikos-fast-clock-claims-later-runs

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After one transaction or an import with the clock a day ahead, a restored copy rolled back PostgreSQL's half of a later run's booking.
- **Cause:** The [ranges of begun transactions](old-log-rolls-back-database-branch.md) were of the times in Atomikos's IDs.
- **Fix:** The client replaces Atomikos's ID generator, by reflection. A run counts up from a random number of the same length that no time can equal. An import claims only Atomikos's own IDs, so a directory from before the upgrade no longer claims later transactions either. Narayana's import had the same fault, and its claim of database branches now ends at the old store's last write. Costs: an ID no longer shows its time, and the database branches of an old Narayana process that never logged a decision need an operator.
- **Test:** `CrashRecoveryTest.firstImportOfAtomikosOwnLogDoesNotReplaceALostLog`, and `directoryFromBeforeTheUpgradeClaimsNoLaterProcess`, whose imports are later than the lost transactions. Only the script changes a clock.
