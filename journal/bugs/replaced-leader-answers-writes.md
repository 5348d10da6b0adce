# A replaced leader answers from its stale state

Status: fixed
Scripts: record/replaced-leader-answers-writes, record/replaced-leader-stale-store, groups/deposed-leader-answers-stale-store

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A paused leader answered write-only `Execute` requests with `ACTIVE` or `UNKNOWN_XID`, and a conditional rollback with `STALE_STORE`, although its successor would not.
- **Cause:** Both were exempt from the epoch confirmation, on the guess that they reveal nothing.
- **Fix:** The exemptions are gone. What remains exempt is the liveness probe, invalid arguments and retryable refusals other than a lock conflict. Cost: on a replicated store, a write-only `Execute` without a completion waits for one round trip to a mirror, as a read does.
- **Test:** `a_buffered_write_and_a_stale_refusal_wait_for_a_follower_like_a_read` in `replication/reads.rs`.
