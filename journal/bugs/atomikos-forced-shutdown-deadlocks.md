# Atomikos's forced shutdown deadlocks with a commit that fails

Status: closed; another vendor's bug
Scripts: clients19/atomikos-forced-shutdown-deadlocks

- **Found by:** a model tester, on real processes.
- **Symptom:** `shutdown(true)` runs while `commit()` waits for a killed node. Neither call returns. The tester saw the same with 0.2.0.
- **Cause:** The shutdown holds the lock of `Configuration`, and waits for the coordinator's. The commit holds that one, and reads a setting when it enters a heuristic state.
- **Resolution:** [Fixed later](atomikos-shutdown-deadlocks-with-heuristic.md).
