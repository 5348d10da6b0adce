# -Dxalog.acceptDataLoss passes an old disk that has accepted no loss

Status: fixed
Scripts: coordinator8/jta-flag-accepts-unaccepted-old-disk

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The JVM's error advised only the property. With it, recovery rolled back a branch whose commit the old disk lacked, beside a committed database.
- **Cause:** The property dropped the remembered history point unconditionally. Only a store that has recorded its loss [protects such a branch](orphan-ignores-accepted-loss.md).
- **Fix:** The client always presents the point, and forgets it only if the store's refusal names an accepted loss. The error names `xalog accept-data-loss`. The client reads that from the refusal's text, which fails safely; a field in `Error` would be better. `may_have_lost_records` lost, because any earlier loss sets it.
- **Test:** `ReplacedDiskTest.oldDiskIsRefusedUntilTheLossIsAccepted`.
