# A progress file of 0.2.0 makes `import` panic

Status: fixed
Scripts: operator14/old-progress-file-panics-import

- **Found by:** a model tester, on real processes, in [the fix of K24](k24-resumed-import-overwrites-updates.md). No release had it.
- **Symptom:** An import of 0.2.0 is killed before its first periodic save, and repeated after the upgrade. It divides by zero. Nothing is lost.
- **Cause:** The old fields decode as the new ones, with no connections.
- **Fix:** The import refuses the file by its format version, and names the remedy.
- **Test:** `end_to_end/transfer/resumption.rs`, `an_import_refuses_a_progress_file_of_release_0_2`, on a file that 0.2.0 wrote.
