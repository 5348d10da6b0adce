# An upgraded Atomikos JVM rolls back the committed branches of a JVM with a longer name

Status: fixed
Scripts: java4/atomikos-imported-id-claims-longer-name

- **Found by:** a model tester.
- **Symptom:** booking-1 and booking-10 ran 0.2.0 from one template directory, so they had one log ID. After its upgrade, booking-1 split a booking of booking-10, which was down.
- **Cause:** [the earlier fix](atomikos-copied-directory.md) checked the name only in the client's own resolver. The branch was still listed for Atomikos, which matches names by prefix.
- **Fix:** recovery lists the branch of an earlier run only if it has the whole name.
- **Test:** `LogImportTest.importedLogIdDoesNotClaimTheBranchOfALongerName`.
