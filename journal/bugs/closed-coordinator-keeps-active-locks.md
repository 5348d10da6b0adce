# After `Coordinator::close`, a transaction that reports a rollback keeps its locks for 60 s

Status: fixed
Scripts: applications/closed-coordinator-keeps-active-locks

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** The process lived on after `close`, as in a graceful shutdown. A dropped transaction's key stayed locked until its branch timeout, against 0.1 s after SIGKILL.
- **Cause:** A closed coordinator sent no decision, but its streams stayed open, so the node did not roll the branch back either.
- **Fix:** A transaction that has requested no vote still rolls back. Votes are left to the next epoch, as before. Closing the streams lost, because running commits still await their responses on them.
- **Test:** `transaction_without_votes_frees_its_locks_after_close`, which failed without the fix.
