# Responses with small rows count 5.6 times their size, so committed `Execute` calls get `UNAVAILABLE`

Status: fixed
Scripts: requests/small-rows-discard-committed-response

- **Found by:** a model tester, on real processes. It was a regression of [the charge for decoded rows](../request-memory.md), and is in no release.
- **Symptom:** 64 unary calls each scan a page of small rows and commit. A third of the responses are discarded, although at most 72 MiB are unread, and the limit is 256 MiB.
- **Cause:** A response was charged for its decoded rows, 64 bytes more for each, until its last byte was sent.
- **Fix:** A unary response's results are encoded before it waits for the log or the client, and it is charged for those bytes. A stream does the same for a request that has waited, if the stream or the node is above its soft limit, and decodes the results again when it sends them. The threshold of 64 KiB for a discard applies to the encoded length.
- **Option that lost, by argument:** Shrinking the charge when the transport encodes the response. The decoded rows would stay during a slow sync, and discard the same responses.
- **Cost:** One more copy of a unary response with more than about 64 rows, and one more encoding and decoding on a stream that is short of memory. Neither was measured.
- **Test:** `scenarios/request_memory.rs`, `unread_unary_responses_of_small_rows_count_their_encoded_length`, and the unit test in `replies.rs`.
