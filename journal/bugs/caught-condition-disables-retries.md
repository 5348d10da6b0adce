# `Retries` does not repeat a lock conflict if the work has caught a `ConditionFailedException` earlier

Status: fixed
Scripts: followup/caught-condition-disables-retries

- **Found by:** a model tester, on real processes.
- **Symptom:** The work found one sailing sold out, and booked another in a second transaction. That one's lock conflict was thrown after one attempt.
- **Cause:** The attempt kept any failure that is not retryable, even an earlier transaction's.
- **Fix:** Another transaction's failure replaces a failed condition.
- **Options that lost:** Judging only by the last transaction would forget an unknown outcome, or an operator's commit, of an earlier one.
- **Test:** In `RetriesTest`, `conflictIsRetriedAfterAnotherTransactionsFailedCondition` and `failedConditionIsNotRetriedAfterAnotherTransactionsConflict`.
