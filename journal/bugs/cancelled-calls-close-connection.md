# 21 deadlines that expired during one slow sync closed the connection

Status: fixed
Scripts: contracts/cancelled-calls-close-connection

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** the node sent `GOAWAY too_many_resets`, which ended the connection's `Multiplex` stream and rolled back its bound branches.
- **Cause:** h2 allows 20 streams that are reset before the server accepts them, and a thread accepts none while it syncs.
- **Fix:** no such limit. It protected nothing, since concurrent calls have no limit either.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `calls_that_are_cancelled_while_the_node_is_paused_leave_their_connection_open`.
