# Decisions waited behind large requests that waited for the receive pool

Status: fixed
Scripts: protocol/streams-of-one-connection-deadlock, K46

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 24 streams of one connection each sent 8 MiB, and nothing on it moved for 10 s, not even a `Commit` on another stream. On one stream, a decision waited for as long as other clients held the pool.
- **Cause:** a stream that waited for its share of the pool was not read. Four such streams filled the connection's window, which the streams with a share needed.
- **Fix:** the connection's window no longer binds, and no request waits for a share. Without one, its large fields are discarded as they arrive and it gets `OVERLOADED`, as a unary call always did. The cost is that refusal, and the resent bytes, when over 144 MiB are being received. A short timeout lost, because a decision would wait that long for each request before it. A slow sender still keeps its share while it sends.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `paused_streams_do_not_stop_the_decisions_of_their_connection` and `a_decision_passes_a_large_request_while_other_clients_fill_the_receive_pool`; `crates/xalog-server/src/requests.rs`.
