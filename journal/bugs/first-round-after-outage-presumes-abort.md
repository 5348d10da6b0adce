# A restore of the first time after an archiver's outage presumes the abort of an old vote

Status: fixed
Scripts: markers/first-round-after-outage-presumes-abort

- **Found by:** a model that reviewed [the question about old votes](restore-presumes-unproven-rollback.md), on real processes.
- **Symptom:** A transaction had been in doubt for the 70 s of an outage. `restore` rolled it back without a warning, although its manager could have logged a commit 70 s before the restored time.
- **Cause:** A vote counted as recent if it followed the previous round, however old that was.
- **Fix:** That round must also be at most 15 s older than the plan's, which is the distance that every plan may have from its requested time.
- **Cost:** The first time after an outage needs a flag for each transaction without a commit, also if its votes are in fact recent.
- **Test:** `votes_are_not_recent_in_the_first_round_after_an_outage`.
