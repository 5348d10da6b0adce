# A signal handler's exception in Python's `run_with_retries` can hang another thread for good, or fail it with `ValueError`

Status: fixed
Scripts: clients/python-signal-hangs-other-thread

- **Found by:** a model tester, on real processes.
- **Symptom:** After a signal handler's exception on the main thread, another thread in `run_with_retries` raised `ValueError`, or never returned.
- **Cause:** The concurrency limit removed a waiter and then set its `Event`. An exception between the two lost the waiter, and one inside `Event.set` left its lock held.
- **Fix:** A waiter has a flag and a `SimpleQueue`, and is removed last. The steps are idempotent, so the next call, or the waiter's own periodic wake-up, completes them. An exception before a release has counted can still leak that permit, which the limit's doubling absorbs.
- **Test:** `test_exception_from_any_point_of_a_release_loses_no_waiter`.
