# `Branch.rollback()` leaves a prepared branch in doubt, without an error

Status: fixed
Scripts: clients/python-prepared-branch-ignores-rollback

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** So did an exception in the block after `prepare`. The locks stayed until a recovery.
- **Cause:** Both acted only on an active branch.
- **Fix:** Both send the rollback, and raise if it is not delivered. Doing so always would split a transaction whose program commits inside the block, or calls `rollback` in a `finally`, so they do nothing once the process has called `commit` for any branch of that transaction.
- **Test:** `clients/python/tests/test_xa.py`, `test_exception_after_a_vote_rolls_back_unless_a_sibling_is_committing`, and `test_lost_vote_leaves_the_branch_to_the_caller`.
