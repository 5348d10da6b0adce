# On a stream, a follower ignores `expected_store_id`

Status: fixed
Scripts: record/follower-ignores-expected-store-id-on-stream

- **Found by:** a model tester, on real processes.
- **Symptom:** The documented handshake, sent to a follower of another store, got the retryable `NOT_LEADER` with that store's leader, instead of `STALE_STORE`.
- **Cause:** A follower refused the stream before it read any request.
- **Fix:** It first reads the stream's first request, and checks a handshake's store IDs as for the unary call.
- **Cost:** A client that sends nothing until it has the response's headers gets `NOT_LEADER` 500 ms later, and without the check. The three clients send their handshake at once.
- **Test:** `follower_checks_the_store_id_in_the_handshake_of_a_stream` in `crates/xalog/tests/replication/change_feed.rs`.
