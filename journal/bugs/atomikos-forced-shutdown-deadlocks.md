# Atomikos's forced shutdown deadlocks with a commit that fails

Status: closed; another vendor's bug
Scripts: clients19/atomikos-forced-shutdown-deadlocks

- **Found by:** a model tester, on real processes.
- **Symptom:** `shutdown(true)` runs while `commit()` waits for a killed node. Neither call returns. The tester saw the same with 0.2.0.
- **Cause:** The shutdown holds the lock of `Configuration`, and waits for the coordinator's. The commit holds that one, and reads a setting when it enters a heuristic state.
- **Attempt:** None was built. By reading, both locks are taken inside Atomikos, which has no callback before a shutdown. The client could only take the lock of `Configuration` around each commit, which would serialize all commits.
- **Workaround:** Stop the workers first, or kill the JVM.
- **Resolution:** The manual lists it.
- **Test:** None now. `DatabaseBranchTest` of 0d4ad8fc reproduces the deadlock.
