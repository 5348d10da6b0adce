# One application's releases expire the ordered IDs of all others

Status: fixed
Scripts: access/foreign-releases-expire-ordered-ids

- **Found by:** a model tester, on real processes.
- **Symptom:** 26,000 releases of unused series, in 2 s, moved the watermark to 5 minutes before the clock. A booking whose JVM had died between two votes got `OUTCOME_EXPIRED`, and stayed locked until an operator decided it.
- **Cause:** Beyond 25,000 ranges, the watermark discards the oldest ones, down to an age of one minute, whoever has added them.
- **Fix:** Under access rules that minimum age is two days, which exceeds the age of any ID that can still start a branch by a day.
- **Options that lost:** Acknowledging the release of an unclaimed series without recording it breaks the promise that no late duplicate runs, and one claimed series can have as many ranges. A quota for each application would refuse a large fleet for good, because only the shared watermark discards ranges.
- **Cost:** Under rules, a store keeps the ranges of two days, up to its limit of 250,000. [That limit is shared](applications-share-the-released-ranges.md).
- **Test:** `releases_of_another_application_expire_no_running_series` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
