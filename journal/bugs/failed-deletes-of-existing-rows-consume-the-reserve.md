# Failed conditional deletes of existing rows use up the reserve

Status: open
Scripts: none

- **Found by:** a model, while fixing [the case of absent rows](failed-absent-deletes-consume-the-reserve.md). Shown on a simulated disk only.
- **Symptom:** On a full volume, thousands of one-request branches delete an existing row but fail their `Check`, and nobody releases their outcomes. Every delete then gets `STORAGE_FULL`, also after a restart. No loss was seen.
- **Cause:** `require_existing_row` finds the row, so the branch starts, and its failure logs an outcome.
- **Tried:** Counting failed one-phase commits stops only those whose rows are absent.
- **Left to try:** Once the share is used, admit only requests that consist of deletes, or evaluate each `Check` before the start. The first refuses conditional deletes that would succeed. Neither covers a lock timeout. Failing without a record is unsafe: a delayed copy of the request could commit later.
- **Test:** `failed_deletes_of_existing_rows_leave_the_reserve_for_other_deletes` in `crates/xalog-engine/tests/engine/reserve.rs`, an expected failure.
