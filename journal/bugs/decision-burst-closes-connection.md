# A burst of decisions closed the connection

Status: fixed
Scripts: contracts/decision-burst-closes-connection

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 50,000 commits on one grpc-go stream got `GOAWAY too_many_data_frames`, and most branches stayed in doubt.
- **Cause:** h2 charges each unread frame below 256 bytes against half of the connection's window. With 8 MiB that was 19,000 decisions, and a stream's window admits 60,000.
- **Fix:** the connection's window is HTTP/2's maximum, the only setting of that budget which hyper exposes. A compile-time assertion keeps it above a stream's window of one-byte frames. Unread requests are now bounded for each stream alone, at 2 MiB and h2's bookkeeping. About 75 paused streams of one connection, each with a full window of decisions, would still exceed the budget.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `a_full_window_of_decisions_in_separate_frames_is_answered`.
