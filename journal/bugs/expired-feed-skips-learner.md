# A feed reports `HISTORY_EXPIRED` without asking a learner in its endpoint

Status: fixed
Scripts: feeds/expired-feed-skips-learner

- **Found by:** a model tester, on real processes. It was a regression of [feed-expired-while-member-is-down](feed-expired-while-member-is-down.md), and was never released.
- **Symptom:** Only a running learner had the history. If the endpoint had an alias of its address, or the nodes ran 0.3.0, the consumer was told to discard its copy.
- **Cause:** All three clients required a learner's refusal only if the endpoint had its advertised address. Without `Error.members`, they required only the voters'.
- **Fix:** A configured address that has neither refused nor answered `STALE_STORE` may be any learner's. While there is one, every learner must refuse. If that address fails, the client asks the learners at their advertised addresses, so a former member's address does not delay the refusal. After a refusal without `Error.members`, every configured address must answer.
- **Options that lost:** One attempt on each configured address gives the wrong answer while the aliased learner restarts. Always requiring every learner lets one that the consumer does not use, or cannot reach, block the refusal.
- **Cost:** While an address of the endpoint does not answer, and either a learner does not or a member runs 0.3.0, an expired position gets `UNAVAILABLE` with each address's answer. A learner outside the endpoint may then serve the feed until it has caught up.
- **Test:** `position_does_not_expire_while_an_address_may_be_a_learners_alias` in `crates/xalog/tests/replication/change_feed.rs`, the tests in `feed_failures.rs`, `test_feed_failures.py` and `FeedFailuresTest`.
