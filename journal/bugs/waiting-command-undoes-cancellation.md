# A waiting `replace-member` undoes the `remove-member` that cancels it

Status: fixed
Scripts: groups/waiting-command-undoes-cancellation

- **Found by:** a model tester, on real processes.
- **Symptom:** the cancelled member is added again, and the old one is removed.
- **Cause:** the command repeated its request whenever the new member was not listed, because a leader may have lost it.
- **Fix:** once a quorum has stored the request, the command never repeats it, and exits with 4 if it vanishes.
- **Options that lost:** repeating only in a new epoch would still undo a cancellation that follows a failover.
- **Test:** `a_waiting_addition_fails_once_it_is_cancelled` in `crates/xalog/tests/replication/membership.rs`.
