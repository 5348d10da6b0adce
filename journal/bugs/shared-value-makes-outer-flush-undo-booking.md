# An inner change to a JSON or array value in a merge's result makes the outer flush undo another request's booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `REQUIRES_NEW` step without a store write saved an unchanged, suspended entity, and changed a mutable value in the result. Another thread booked the row, and the outer commit overwrote that. A regression since 0.3.0.
- **Cause:** The merge shares the value, so the original became dirty after the merge's check.
- **Fix:** The inner commit repeats that check if the original has a change in a property that the transaction has written.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `InnerUpdateTest.innerChangeToAValueThatAMergeSharesIsRefused` failed without the fix: the inner transaction committed.
