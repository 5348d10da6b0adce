# A committed one-phase transaction is reported as rolled back

Status: fixed
Scripts: coordinator/committed-one-phase-reported-rolled-back

- **Found by:** a model tester.
- **Symptom:** The response was lost after `close`, and a later epoch had released the outcome. The error had `is_rolled_back()`.
- **Cause:** The `Rollback` that settles the outcome took `OUTCOME_RELEASED` for an acknowledgement.
- **Fix:** That answer gives `OutcomeUnknown`.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `one_phase_commit_whose_outcome_a_successor_has_released_is_not_reported_as_rolled_back`.
