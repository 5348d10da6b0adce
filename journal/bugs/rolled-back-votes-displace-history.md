# Old segments whose stalled votes were rolled back evict the recent history

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](old-segments-displace-history.md).
- **Symptom:** After 80 stalled branches in 80 MiB of segments were rolled back and those segments cleaned, a position with 12 MiB of lag expired under a history of 48 MiB.
- **Cause:** Every decision recorded a reference to its vote, so each old segment ranked as recent as the rollback. A sealed segment without a reference ranked as recent as any earlier removal.
- **Fix:** Only a commit records one, or the decision of a marked vote. A sealed segment without a reference expires first. The first change alone did not pass the test.
- **Option that lost:** Only commits of branches with writes. The feed reads the vote of every commit, and each marked vote that a snapshot's position lists.
- **Caused:** A case under access rules, which is [listed as open](missing-reference-evicts-recent-vote.md).
- **Tests:** `old_segments_with_rolled_back_votes_evict_no_later_history` and `the_old_segment_of_a_marked_vote_stays_for_as_long_as_its_rollback` in `crates/xalog-simulation/tests/simulation/change_feed.rs`.
