# A `Read` is in memory three times, and is charged once

Status: fixed
Scripts: storage/waiting-read-has-three-copies

- **Found by:** a model tester, on real processes.
- **Symptom:** eight valid reads of 60 MB that waited for a branch in doubt took over 1,500 MiB.
- **Cause:** the server copied each `Read` in case its response did not fit, and the engine copied it for a restart. During that restart's wait, not even one copy was charged.
- **Fix:** the engine copies only the running operation, and keeps the charge during the wait. The server copies only a `Read` of up to 1 MiB, and counts that copy in its budget for waiters.
- **Options that lost:** charging three copies would refuse large reads that fit. Sharing the server's copy would not bound it while it waits for a client that has stopped reading.
- **Cost:** while the node's memory for responses is exhausted, a larger `Read` gets `OVERLOADED` at once, not after 10 s.
- **Test:** `valid_requests_at_their_limits_stay_within_the_sizing_rule` in `crates/xalog/tests/scenarios/request_memory.rs`, and `the_rows_and_keys_of_a_waiting_read_stay_charged` in `crates/xalog-engine/tests/engine/request_memory.rs`.
