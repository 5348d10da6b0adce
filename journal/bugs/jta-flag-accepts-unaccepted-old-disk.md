# -Dxalog.acceptDataLoss passes an old disk that has accepted no loss

Status: fixed
Scripts: coordinator8/jta-flag-accepts-unaccepted-old-disk

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The JVM's error advised only the property. With it, recovery rolled back a branch whose commit the old disk lacked, beside a committed database.
- **Cause:** The property dropped the remembered history point unconditionally. Only a store that has recorded its loss [protects such a branch](orphan-ignores-accepted-loss.md).
- **Fix:** The client always presents the point, and forgets it only if the store's refusal has `is_loss_accepted`. The error names `xalog accept-data-loss`. `may_have_lost_records` lost, because any earlier loss sets it.
- **The first fix** looked for "accepted loss of data" in the refusal's text, and was thought to fail safely. A model found by reading that a group has those words in another refusal: that of a client which has used a restored copy of it. The property therefore passed the old group, which had accepted nothing.
- **Test:** `ReplacedDiskTest.oldDiskIsRefusedUntilTheLossIsAccepted`, `AcceptedLossTest`.
