# `xalog export --connections 1` writes rows out of key order if it resumes a run with more connections

Status: fixed
Scripts: tools/resumed-export-ignores-key-order

- **Found by:** a model tester, on real processes.
- **Symptom:** The resumed export exited with 0, and 80 of its 40,000 rows followed a higher key.
- **Cause:** The progress file did not record the order.
- **Fix:** It records whether every run has had one connection. Otherwise `--connections 1` refuses the `.partial` file, as another `--prefix` does.
- **Options that lost:** The remaining parts do not show whether earlier ones were read in parallel. Starting again would discard rows without being asked.
- **Cost:** A trailing field in the progress file, which 0.3.0 ignores. A file of 0.3.0 resumes only with several connections.
- **Test:** `export_with_one_connection_refuses_to_resume_rows_in_another_order` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`.
