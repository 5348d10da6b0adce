# A signal handler's exception in Python's `run_with_retries` can hang another thread for good, or fail it with `ValueError`

Status: open
Rank: 3
Scripts: clients/python-signal-hangs-other-thread

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang of a thread that had no signal.

**Promise:** promise (a) (threads may share a client), promise (b) (`run_with_retries` ends within its timeout), promise (c) (every error is an `XalogError`). docs/python-client.md says "Let a signal handler's exception leave the block", which this program does.

**Trigger:** rare. The concurrency limit has waiters, and the main thread gets an exception from a handler, such as a `SIGALRM` timeout, within microseconds after an attempt ends.

**Expected:** only the main thread's call fails. **Got:** about 1 of 100 aimed signals makes another thread raise `ValueError: list.remove(x): x not in list`, and about 1 of 2,000 blocks one for ever. 5,569 signals at random times did neither.

**Runs:** 3 of 3 for both effects; control (the handler raises nothing) 0 of 2.

**Cause:** `clients/python/src/xalog/_concurrency_limit.py:110` runs `self._waiters.pop(0).grant.set()` on the application's thread. An exception between the two calls loses the waiter, whose cleanup then fails at line 68. One inside `Event.set`, after it has taken its condition's lock, never releases that. `_connection.py` avoids such locks for this reason.

**Suggested fix:** grant through a `SimpleQueue.put`, before the waiter is removed, and let the waiter's cleanup tolerate either state.

**Test:** [`reproductions/clients/python-signal-hangs-other-thread`](../../reproductions/clients/python-signal-hangs-other-thread/run), which is expected to fail.

The promises:

- (a) On Python 3.10 or newer, a transaction's `with` block commits at its end and rolls back on an exception, and threads may share a client but not a transaction.
- (b) `run_with_retries` retries retryable errors at the advised time within `timeout` (10 s), never after an attempt that may have committed on that thread or raised `OutcomeUnknownError` or `UndeliveredDecisionError`.
- (c) Every error is an `XalogError` with `retryable`, `LockConflictError` names the holder, and `resolve_outcome` answers an unknown outcome within half of any `--outcome-retention`.
