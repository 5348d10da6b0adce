# After a fleet check has passed, the only store of a cut makes the same fleet's backup exit with 8

Status: open
Rank: 3
Scripts: ages/sole-store-check-refuses-new-store

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** fleet backups stop, with a false report of split transactions and the advice to restore or remove a store.

**Promise:** docs/backup.md: "List a store that was added after the backup from the first run on, because no check refuses it once one has passed."

**Trigger:** one store is restored from a fleet backup of that store. `xalog status --endpoints` passes with it and a new, empty store. The new store gets a row, while the restored one only serves reads.

**Got:** `xalog backup --endpoints` exits with 8: "their transactions may be split". By reading, so do `status --endpoints` and `resolve --accept-data-loss`, until a waiver or the restored store's first write.

**Runs:** 3 of 3; 0 of 1 with `--control`.

**0.3.0:** passes, as does 4b6e54d2. It is a regression of d00937f6.

**Cause:** `check_unrelated_store` uses the first vote instead of a confirmation, so a check that passes leaves no record on the only store of a cut.

**Suggested fix:** log a `Known` row for each listed store when the check passes, and accept a store that has one.

**Test:** [`reproductions/ages/sole-store-check-refuses-new-store`](../../reproductions/ages/sole-store-check-refuses-new-store/run), which is expected to fail.
