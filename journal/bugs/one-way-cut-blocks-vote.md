# After a restart behind a one-way cut, two followers elect no leader

Status: open
Rank: 3
Scripts: quorum/one-way-cut-blocks-vote

- **Found by:** a model tester. It came with the rule of [one process for each member](../single-process.md), and 0.3.0 does not have it.
- **Symptom:** B cannot open connections to C, which restarts and is admitted. When the leader fails, nothing is served.
- **Cause:** B votes only for the process that has last answered at the candidate's address.
- **Tried:** df789fa9 also gave the vote to an admitted process that the latest claim names. That [lost commits](follower-votes-for-copy-of-old-member.md) beside a member of 0.3.0, which ignores claims, so it is undone. Untried: give that vote only in format 5, or only if no other process has answered at the address since the claim.
- **Test:** `a_follower_votes_for_a_restarted_voter_that_it_cannot_connect_to` in `crates/xalog-replication/src/control/tests/silent_members.rs`, expected to fail.
