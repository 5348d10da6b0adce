# An S3 directory marker is taken for a round

Status: fixed
Scripts: contracts/directory-marker-counts-as-round

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** With an empty object `rounds/000000001000/`, `verify` named 998 missing rounds, and the archiver skipped to round 1001 and dropped every base without reporting a gap.
- **Cause:** `object_store` lists the marker in its own directory and removes its last slash, so the group's name parsed as a round number.
- **Fix:** A listed object counts only if its name has an extension. An archiver that restarts its chains after a damaged round now reports the gaps.
- **Test:** `a_directory_marker_is_no_round` in `xalog-archive`.
