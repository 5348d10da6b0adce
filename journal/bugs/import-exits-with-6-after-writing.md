# `xalog import` exits with 6, "nothing was sent", after it has written rows

Status: fixed
Scripts: upgrade/import-exits-with-6-after-writing

- **Found by:** a model tester, on real processes.
- **Symptom:** The node stops during an import and stays down. The status is 6, with thousands of rows committed.
- **Cause:** The status was that of the last retry.
- **Fix:** Once a run has begun to write, that failure has status 7.
- **Test:** `end_to_end/transfer/resumption.rs`, `an_import_that_loses_its_node_does_not_report_that_nothing_was_sent`.
