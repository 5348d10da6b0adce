# A feed on a member with an empty disk ends with an undocumented error

Status: fixed
Scripts: feeds/empty-member-ends-feed-with-not-leader

- **Found by:** a model tester, on real processes. It was a regression of [feed-reads-another-store](feed-reads-another-store.md), and was never released.
- **Symptom:** Python raised a plain `XalogError` instead of `UnavailableError`. Java and Rust reported `NOT_LEADER`.
- **Cause:** A member without a store answered a subscription with `NOT_LEADER`, and at the timeout the clients returned the last member's error.
- **Fix:** That member answers `UNAVAILABLE`. The clients also report a last `NOT_LEADER` as unavailability, because a follower sends it to a feed that prefers the leader.
- **Options that lost:** Changing only the clients leaves those of 0.3.0 with the wrong error.
- **Cost:** None.
- **Test:** `feed_on_a_member_without_a_store_is_unavailable` in `crates/xalog/tests/replication/change_feed.rs`, and the tests for `NOT_LEADER` in `feed_failures.rs`, `test_feed_failures.py` and `FeedFailuresTest`.
