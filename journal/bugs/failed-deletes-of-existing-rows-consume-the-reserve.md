# Failed conditional deletes of existing rows use up the reserve

Status: fixed
Scripts: none

- **Found by:** a model, while fixing [the case of absent rows](failed-absent-deletes-consume-the-reserve.md). Shown on a simulated disk only.
- **Symptom:** On a full volume, thousands of one-request branches delete an existing row but fail their `Check`, and nobody releases their outcomes. Every delete then gets `STORAGE_FULL`, also after a restart. No loss was seen.
- **Cause:** `require_existing_row` finds the row, so the branch starts, and its failure logs an outcome.
- **Tried:** Counting failed one-phase commits stops only those whose rows are absent.
- **Fix:** Once the share is used, a one-phase delete first has a dry run, which takes its locks, discards its writes and logs nothing. If that fails, the request gets `STORAGE_FULL` with the cause, and its XID stays unused. Admitting only plain deletes, or evaluating only each `Check`, would not cover a lock timeout. Reporting a rollback without a record is unsafe: a delayed copy of the request could commit later. The cost, in that state only: each such request runs twice, and a failed condition reads as `STORAGE_FULL`. A request that passes its dry run and then loses a race for the row still logs an outcome.
- **Why every failure of the dry run is `STORAGE_FULL`:** The cause's own code would report a branch that has rolled back, which takes the record that is refused. The request has had no effect, and the message names the cause. A known XID gets its state instead.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `a_failed_dry_run_names_its_cause_and_does_not_hide_a_commit`, `failed_deletes_of_existing_rows_leave_the_reserve_for_other_deletes` and `a_conditional_delete_commits_after_deletes_of_a_locked_row_have_timed_out`. On a real volume: `a_conditional_delete_commits_after_failed_ones_have_used_their_share_of_the_reserve` in `crates/xalog/tests/scenarios/full_volume.rs`.
