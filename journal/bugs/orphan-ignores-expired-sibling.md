# A Java orphan is rolled back after its siblings' commits have expired

Status: fixed
Scripts: java2/orphan-ignores-expired-sibling

- **Found by:** a model tester, in the new decision log.
- **Symptom:** with `--outcome-retention` and a log that was a copy from the middle of a run, one node rolled back a booking that two had committed.
- **Cause:** a sibling without a record counted as not committed, at any age. So did one that an operator had committed.
- **Fix:** the resolver rolls the unknown sibling back, which reports the retention, and accepts that as proof only if the orphan's vote is younger. Otherwise, and after an operator's commit, the orphan stays in doubt with a warning. Cost: that also holds for a true orphan whose JVM was down for half of the retention. `may_have_lost_records` is ignored: it is set for ever after an accepted loss, so every later crash would need an operator.
- **Test:** `LostDecisionTest.branchStaysInDoubtIfTheCommitOfItsSiblingHasExpired` and the next test.
