# Until `finalize-upgrade`, two followers elect no leader after a restart behind a one-way cut

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that fixed [the same bug in format 5](one-way-cut-blocks-vote.md). 0.3.0 does not have it.
- **Symptom:** B cannot open connections to C, which restarts and is admitted. When the leader fails, nothing is served until the link or the leader returns.
- **Cause:** B cannot tell this from a run in which C's new process is a copy, and the original runs 0.3.0, is still admitted and commits with the leader behind a partition.
- **Tried:** df789fa9 gave the vote in format 4, and [lost commits](follower-votes-for-copy-of-old-member.md). A second attempt gave it only if both the candidate and the last process that B had seen at that address run this release. That ended the outage. But if C goes back to 0.3.0 behind the cut, B sees nothing of it, and elected C's copy while the original and the leader were still a quorum. It is undone, and `a_copy_of_a_downgraded_voter_gets_no_vote_behind_a_one_way_cut` in `copies.rs` fails with it. B receives the same messages with and without that original, so only a format that excludes 0.3.0 makes the vote safe.
- **Test:** `a_follower_of_format_4_votes_for_a_restarted_voter_that_it_cannot_connect_to` in `crates/xalog-replication/src/control/tests/silent_members.rs`, expected to fail.
