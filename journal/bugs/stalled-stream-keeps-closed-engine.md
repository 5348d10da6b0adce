# A stalled stream keeps a deposed leader's engine in memory

Status: fixed
Scripts: storage/stalled-stream-keeps-closed-engine

- **Found by:** a model tester, on real processes.
- **Symptom:** with one client that had stopped reading in each term, a member took 239, 453, 670 and 889 MiB in four terms as leader.
- **Cause:** a stream noticed the end of its incarnation only when it was polled, and the transport polls no stream without a send window.
- **Fix:** a task drops the stream's state 1 s after the incarnation has ended. If the client reads again, it gets what HTTP/2 has buffered, and then `UNAVAILABLE`.
- **Cost:** a task for each stream, and an uncontended mutex for each response. A client that is over 1 s behind at a failover loses responses that were final, and must repeat those requests.
- **Test:** `a_stream_that_is_not_polled_is_dropped_after_the_stop_and_ends_with_an_error` in `crates/xalog-server/src/expiring_stream.rs`. It starts no process.
