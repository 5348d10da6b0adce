# A Python signal handler that creates a snapshot deadlocks the main thread if that was creating one too

Status: fixed
Scripts: clients/python-snapshot-deadlocks-signal-handler

- **Found by:** a model tester, on real processes.
- **Symptom:** A handler that called `create_snapshot` never returned if it had interrupted another such call.
- **Cause:** Each round ran on a `ThreadPoolExecutor`, whose `submit` holds a process-wide lock that is not reentrant.
- **Fix:** The caller connects to every store, sends a round's requests itself, and then collects the responses. A lost leader repeats the whole creation. After an exception it collects the remaining responses, to release those snapshots. Raw threads lost, because Python 3.12 starts none in an exit handler. Cost: first connections are opened one after another.
- **Test:** `test_handler_can_create_a_snapshot_at_any_point_of_another_creation`.
