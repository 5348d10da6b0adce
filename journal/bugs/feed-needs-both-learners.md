# A feed on two learners does not start while one of them is down

Status: fixed
Scripts: feeds/feed-needs-both-learners

- **Found by:** a model tester, on real processes. It was a regression of [feed-reads-another-store](feed-reads-another-store.md), and was never released.
- **Symptom:** With the endpoint `LEARNER+LEARNER` or `VOTER+LEARNER`, one learner down and no store ID, a feed got `UNAVAILABLE` in a healthy group.
- **Cause:** The leader search counts a silent address for a store if the leader lists it, and the leader listed only voters.
- **Fix:** `GetStoreInfoResponse.learner_addresses` lists the learners, and all three clients count them.
- **Options that lost:** Adding them to `member_addresses` makes released clients poll learners for a leader, and take a single node for a group. Trusting the one address that answers brings back the feed of another store.
- **Cost:** One protocol field. The proof is the leader's list, so the feed still refuses to start without the store ID if the leader is unreachable or runs 0.3.0, or if the silent address is an alias. The error names that remedy.
- **Test:** `feed_starts_while_one_of_its_two_learners_is_down` in `crates/xalog/tests/replication/change_feed.rs`, and the tests of that name in Python and Java.
