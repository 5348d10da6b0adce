# A client that sends nothing while all of its store's addresses are replaced twice never finds the store

Status: fixed
Scripts: none

- **Found by:** a model tester, with Python on real processes.
- **Cause:** A Java or Python client that had lost its stream reconnected only at its next request, so it missed the second change.
- **Fix:** Both now reconnect in the background, as Rust does, after 1 s and then at intervals that double up to 8 s. A caller does not get the error of such an attempt, and in Python [does not wait for it](background-attempt-fails-python-caller.md).
- **Cost:** In Java, a request that arrives during such an attempt waits for its end, which takes up to 3 s, before it makes its own.
- **Tests:** `test_client_without_a_request_reconnects_and_learns_each_move` and `ConnectionFaultTest.clientWithoutARequestReconnects`.
