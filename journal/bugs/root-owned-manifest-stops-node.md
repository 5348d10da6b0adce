# A manifest that root wrote stopped the node

Status: fixed
Scripts: final10/root-owned-manifest-stops-node

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After `sudo xalog accept-data-loss`, against the runbook's advice, the node exited with `EACCES` half a second after every start.
- **Cause:** A regression of [the exchange of manifests](k28-another-process-takes-the-reserve.md). Root's file became the temporary one, which the node then opened for writing.
- **Fix:** Creating a file replaces an existing one that cannot be opened.
- **Test:** `a_file_that_another_account_wrote_is_replaced_repeatedly` in `xalog-log/src/exchanged_file.rs`.
