# Any context that ends with " ..." makes a fleet restore ask for a decision

Status: fixed
Scripts: dates/ellipsis-context-blocks-restore

- **Found by:** a model tester, on real processes. It was a regression of [the rule for truncated contexts](truncated-context-hides-unarchived-sibling.md).
- **Symptom:** A foreign manager's context was an abbreviated description. `restore` exited with 4, and `xalog transaction` gave no decision.
- **Cause:** The rule tested only the suffix.
- **Fix:** The context must also name a sibling in the Java client's form.
- **Test:** `an_ellipsis_in_a_foreign_context_hides_no_store` in `recovery/assessment.rs`.
