# An import that is killed during its takeover lets the superseded run write again

Status: fixed
Scripts: none

- **Found by:** a model's review of [the fix for a superseded import](superseded-import-overwrites-updates.md); reproduced on real processes. No release had it.
- **Symptom:** A run is suspended. A second one settles it, saves its progress and is killed. After `--outcome-retention`, the first continues and writes 3,000 rows, which an application updates. A third run overwrites every update, and exits with 0.
- **Cause:** The second run saved the batch counts as final before it released the first run's XIDs. Until that release only rollbacks stopped the first run, and they expire.
- **Fix:** A run releases each connection's XIDs after its last commit, then checks that no outcome has expired, and only then saves. A run that repeats the count stops at the released range. The release at the end of an import no longer covers later runs, which must count their own batches. Cost: a resumption takes one released range for each connection, until the import ends.
- **Options that lost:** Releasing the whole earlier run before the save hides its commits from a repeated count. Checking the progress file before every commit leaves a gap between the check and the commit.
- **Test:** `end_to_end/transfer/resumption.rs`: `a_superseded_import_writes_nothing_after_its_successor_is_killed_and_the_rollbacks_expire`, and for the repeated count, `an_import_resumes_after_runs_that_are_killed_between_their_release_and_their_save`.
