# Python's `create_snapshot` raises `RuntimeError` in an `atexit` handler, and in every thread once the main thread has returned

Status: open
Rank: 4
Scripts: clients/python-snapshot-fails-after-main-thread

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. Snapshots are unusable for the rest of the process.

**Promise:** promise (a) (docs/python-client.md: "`atexit` handlers may use a client"), promise (b) (threads may share a client), promise (c) (every error is an `XalogError`).

**Trigger:** plain use. A program starts its worker threads and lets the main thread return, or writes a final report in an `atexit` handler. It then calls `create_snapshot` or `FleetSnapshot`.

**Expected:** a snapshot; `get` works at the same moment. **Got:** `RuntimeError('cannot schedule new futures after interpreter shutdown')`.

**Runs:** 3 of 3 for both callers; control (the main thread still runs) 0 of 3. Python 3.11.

**Cause:** `clients/python/src/xalog/_snapshot.py:130` uses a `ThreadPoolExecutor`. `concurrent.futures` refuses work as soon as the main thread ends, before other threads are joined and before `atexit` handlers run.

**Suggested fix:** send each round's requests with `Stream.send_request` and collect the responses from one `SimpleQueue`, without threads.

**Test:** [`reproductions/clients/python-snapshot-fails-after-main-thread`](../../reproductions/clients/python-snapshot-fails-after-main-thread/run), which is expected to fail.

The promises:

- (a) Signal and `atexit` handlers may use a client, and after `close` calls raise a non-retryable `UnavailableError`.
- (b) On Python 3.10 or newer, a transaction's `with` block commits at its end and rolls back on an exception, and threads may share a client but not a transaction.
- (c) Every error is an `XalogError` with `retryable`, `LockConflictError` names the holder, and `resolve_outcome` answers an unknown outcome within half of any `--outcome-retention`.
