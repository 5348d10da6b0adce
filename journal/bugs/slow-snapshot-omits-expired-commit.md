# A fleet snapshot shows half of a transaction if a commit expires between its cut and its next step

Status: fixed
Scripts: proofs/slow-snapshot-omits-expired-commit

- **Found by:** a model tester, on real processes. It was a regression of [ignoring expired outcomes](../two-phase-evidence.md).
- **Symptom:** a transaction was committed on one store and prepared on another at the cut. The client paused until the commit had expired. The snapshot then hid the prepared half, without a flag.
- **Cause:** step 4 omitted the outcomes that had expired by then, but took the vote's age from step 3, so it saw no doubt.
- **Fix:** the cut keeps the expiry timestamp and the retained age of its own instant.
- **Option that lost:** adding the pause to the vote's age refuses keys whose commit the cut has.
- **Cost:** none.
- **Test:** `a_commit_that_expires_after_the_cut_shows_its_sibling` in `crates/xalog-engine/tests/engine/snapshots.rs`.
