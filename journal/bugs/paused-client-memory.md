# A paused client kept 16 MiB for each of its streams, without a total

Status: fixed
Scripts: protocol/paused-client-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 150 connections with two unread responses of 8 MiB each held 2,450 MiB.
- **Cause:** a response's reservation ended when the transport took it, and a stream that held nothing could always take one more response of any size.
- **Fix:** the reservation lasts until the transport frees the bytes. At 256 MiB, no stream gets another response of 64 KiB or more: a `Read` waits and runs again, and an `Execute` gets `UNAVAILABLE`. That alone would let paused clients exclude all others, and only closing a connection frees what HTTP/2 has buffered. So connections that have taken nothing for 2.5 s are then closed, one by one, until there is memory. They lose their responses and their bound branches.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `the_unread_responses_of_many_connections_have_a_total_and_exclude_no_other_client`.
