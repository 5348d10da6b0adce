# In Python, a `KeyboardInterrupt` at the start of a name lookup can surface as `RuntimeError`, or hang a first `subscribe`

Status: fixed
Scripts: applications/python-feeds-race-in-name-lookup

- **Found by:** the model that fixed [the hang of an interrupted subscription](interrupted-subscription-hangs-python.md), with an injected exception. A model tester repeated it with real signals.
- **Symptom:** The caller gets "release unlocked lock" instead of its handler's exception. Lookup threads leak, and a process's first `subscribe` can hang.
- **Cause:** `_Host.start_lookup` calls `Thread.start` on the application's thread.
- **Fix:** A lookup starts with `_thread.start_new_thread`, and callers wait on a plain lock for a bounded time, so no interruption leaves a condition half acquired.
- **Same cause:** A model tester saw feeds that share a client raise `RuntimeError` at a failover, because one joined the thread that another had not started yet. Its script passes after 25 kills of the leader.
- **Test:** `test_exception_at_any_function_call_of_a_first_name_lookup_propagates_and_leaves_it_usable`, which got "release unlocked lock" without the fix.
