# `xalog resolve` blames a node that is down when a running one refuses its requests

Status: fixed
Scripts: clients4/nearly-full-mirror-blocks-resolution (its message)

- **Found by:** a model tester, on real processes.
- **Symptom:** It exited with 6 and "run this again when every node is up", although every node was up and one answered `STORAGE_FULL`.
- **Cause:** The report had errors only for nodes that were not scanned.
- **Fix:** It also lists the latest error of each scanned node for which an unresolved transaction waits, as `refusing`.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `released_commit_stays_in_doubt_on_a_restored_store_until_an_operator_decides_it`.
