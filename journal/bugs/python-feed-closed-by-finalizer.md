# A Python change feed fails with "the client is closed" as soon as its `Client` is garbage-collected

Status: fixed
Scripts: clients/python-feed-closed-by-finalizer

- **Found by:** a model tester, on real processes.
- **Symptom:** The first `next` of `xalog.Client(endpoint).subscribe()` raised `UnavailableError`.
- **Cause:** The feed kept only the connection, which the finalizer of the client's `Channel` closes.
- **Fix:** The feed keeps the `Channel`, as transactions and snapshots do.
- **Test:** `test_feed_outlives_the_last_reference_to_its_client`.
