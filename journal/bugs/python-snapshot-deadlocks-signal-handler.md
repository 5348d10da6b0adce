# A Python signal handler that creates a snapshot deadlocks the main thread if that was creating one too

Status: open
Rank: 3
Scripts: clients/python-snapshot-deadlocks-signal-handler

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang of the application, for good.

**Promise:** promise (a) (docs/python-client.md: "Signal handlers and `atexit` handlers may use a client").

**Trigger:** plain use. The main thread calls `create_snapshot` in a loop, and a `SIGALRM` handler calls it at random times. By reading, any `ThreadPoolExecutor.submit` of the main thread is as exposed.

**Expected:** both get their snapshots. **Got:** the 4th to 26th signal never returns. The handler waits in `submit` for a lock that the interrupted `submit` holds.

**Runs:** 4 of 4; control (the handler calls `get`) 0 of 3, with about 350 signals each.

**Cause:** `clients/python/src/xalog/_snapshot.py:131` uses a `ThreadPoolExecutor`. Its `submit` holds a process-wide lock, which is not reentrant, while it starts a thread. `_connection.py` promises that an application's thread takes no lock, for this reason. `python-snapshot-fails-after-main-thread` comes from the same executor.

**Suggested fix:** send each round's requests with `Stream.send_request` and collect the responses from one `SimpleQueue`, without threads.

**Test:** [`reproductions/clients/python-snapshot-deadlocks-signal-handler`](../../reproductions/clients/python-snapshot-deadlocks-signal-handler/run), which is expected to fail.

The promises:

- (a) Signal and `atexit` handlers may use a client, and after `close` calls raise a non-retryable `UnavailableError`.
