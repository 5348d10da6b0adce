# On a lagging member, a feed without a position starts in the past

Status: fixed
Scripts: reports/lagging-member-feed-starts-in-the-past

- **Found by:** a model tester, on real processes.
- **Symptom:** A learner was 4 s behind. A new subscription on it delivered a booking and its cancellation, both of which had been acknowledged before.
- **Cause:** The stream started at the last record that the member itself had.
- **Fix:** A member that does not lead asks the leader for its last confirmed record, and starts after that, even before it has received it. The leader first has a quorum confirm its epoch, because a deposed one lacks its successor's commits. The member's log already ends in that epoch or a later one, so its manifest gives the record's position.
- **Options that lost:** Refusing until the member has caught up never ends under steady writes. Waiting for the record exceeds the client's response timeout on a slow link.
- **Cost:** A connection and a round trip to the leader for each such subscription. The request is the existing `WaitForConfirmation`, for record 0. A leader of 0.3.0 answers it without confirming its epoch.
- **Test:** `feed_on_a_lagging_learner_starts_after_every_acknowledged_commit` in `crates/xalog/tests/replication/change_feed.rs`. No test has a deposed leader.
