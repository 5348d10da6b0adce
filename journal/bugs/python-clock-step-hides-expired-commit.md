# After a backward step of its clock, Python's `resolve_outcome` reports an expired commit as rolled back

Status: fixed
Scripts: evidence/python-clock-step-hides-expired-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** it returned `False` although the row existed.
- **Cause:** it subtracted the XID's time from the wall clock.
- **Fix:** the process keeps both clocks' times of each commit whose outcome it has not learnt, as the Java client does. Any other XID is of unknown age.
- **Cost:** under `--outcome-retention`, another process gets `OutcomeUnknownError` for a commit that never arrived.
- **Test:** `test_expired_commit_is_unknown_after_a_backward_step_of_the_clock` in `clients/python/tests/test_faults.py`.
