# Another Atomikos's checkpoint fails a start in the same directory

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced.
- **Symptom:** `init()` throws `NoSuchFileException` for a `tmlog` file.
- **Cause:** Each start reads Atomikos's own log without its lock, and a checkpoint deletes a version that has been listed.
- **Fix:** The read starts again if the listing has changed. Skipping the file would miss the decisions that have moved to the next version.
- **Test:** `LogImportTest.checkpointDuringTheReadOfAtomikosLogLosesNoDecision`.
