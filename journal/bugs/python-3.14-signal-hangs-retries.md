# On Python 3.14, a signal handler's exception can make every later `run_with_retries` hang

Status: fixed
Rank: 3
Scripts: consumers/python-3.14-signal-hangs-retries

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** After 1 to 420 signals whose handler raised, `run_with_retries` never returned, whatever its `timeout`. `test_exception_from_any_point_of_a_release_loses_no_waiter` hung on 3.14 too.
- **Cause:** Python 3.14 compiles `with lock:` to an ordinary call of `__enter__`. Handlers run at the end of that call, which the block's exception table entry does not cover, so the concurrency limit's lock stayed held.
- **Fix:** The lock is an `RLock`. Each critical section runs through `_hold_lock`, which releases it after an exception that precedes the block. The client's other `with` statements on locks run only on its own threads, where no handler runs.
- **Cost:** Two more function calls for each attempt; not measured.
- **Test:** `test_exception_directly_after_an_acquisition_releases_the_lock`, which fails without the fix and needs no 3.14. On 3.14.8 the older test now passes, and so do the 20 processes of the tester's script, whose first hung before.
