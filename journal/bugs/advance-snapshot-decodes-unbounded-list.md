# One `AdvanceSnapshot` request takes over 2 GiB to decode

Status: fixed
Scripts: storage/advance-snapshot-decodes-unbounded-list

- **Found by:** a model tester, on real processes.
- **Symptom:** 36.7 million empty `messages`, 70 MiB on the wire, got a leader or a follower killed within the sizing rule.
- **Cause:** only `Execute` and `Read` had their elements counted before decoding, and each empty element becomes a vector of 24 bytes.
- **Fix:** the server counts `messages` too, for unary calls and `Multiplex`, and refuses more than 1,024. The other calls [were checked](../request-memory.md#each-call) as well. All running `AdvanceSnapshot` requests share the 32 MiB that each had alone, because decoded questions take about nine times their size.
- **Cost:** two snapshots whose messages together exceed 32 MiB cannot advance at once. One gets `OVERLOADED`.
- **Test:** `unary_calls_with_millions_of_empty_elements_are_refused_within_the_sizing_rule` in `crates/xalog/tests/scenarios/request_memory.rs`, and `snapshot_messages_are_counted_before_they_are_decoded` in `crates/xalog-server/src/requests.rs`.
