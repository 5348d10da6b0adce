# A Python change feed fails with "the client is closed" as soon as its `Client` is garbage-collected

Status: open
Rank: 4
Scripts: clients/python-feed-closed-by-finalizer

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The consumer stops with an error that is not retryable.

**Promise:** promise (a) (docs/python-client.md: that error follows `close`, which nobody has called), and `ChangeFeed`'s contract: it raises `UnavailableError` only "if no member has served it for the request timeout".

**Trigger:** plain use. `xalog.Client(endpoint).subscribe()`, or a function that creates a client and returns its feed. The same pattern works for transactions, branches and snapshots.

**Expected:** the feed delivers the next commit. **Got:** `subscribe` succeeds, and the first `next` raises `UnavailableError: the client is closed`. If the client is part of a reference cycle, that happens at some later collection instead (not run).

**Runs:** 3 of 3; control (a reference to the client is kept) 0 of 3.

**Cause:** `clients/python/src/xalog/_client.py:113` gives the feed only `channel._connection`. The finalizer at `_channel.py:60` closes that connection when the `Channel` is collected.

**Suggested fix:** let `ChangeFeed` keep the `Channel`.

**Test:** [`reproductions/clients/python-feed-closed-by-finalizer`](../../reproductions/clients/python-feed-closed-by-finalizer/run), which is expected to fail.

The promises:

- (a) Signal and `atexit` handlers may use a client, and after `close` calls raise a non-retryable `UnavailableError`.
