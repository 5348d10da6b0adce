# An archiver that restarts beside a full staging volume exits

Status: fixed
Scripts: runbooks/full-staging-stops-restarted-archiver

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** Each start exited with 1, so no log was copied, although no base was due.
- **Cause:** The start checks `--staging-directory` by creating a directory, and failed on any error.
- **Fix:** A full volume or quota is a warning there. Each base already fails and is repeated by itself.
- **Test:** `an_archiver_starts_beside_a_full_staging_volume` in `scenarios/full_volume.rs`.
