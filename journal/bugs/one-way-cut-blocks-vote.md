# After a restart behind a one-way cut, two followers elected no leader

Status: fixed
Scripts: quorum/one-way-cut-blocks-vote

- **Found by:** a model tester, on real processes.
- **Symptom:** B cannot open connections to C, which restarts and is admitted. When the leader failed, nothing was served. 0.3.0 does not have it.
- **Cause:** B voted only for the process that had last answered at the candidate's address.
- **Fix:** From format 5 on, it also votes for an admitted process that the latest claim names. No binary that ignores claims counts in that format, and `copies.pml` lets any member reach either process. [Format 4 is still affected](one-way-cut-blocks-vote-in-format-4.md).
- **Wrong guess:** df789fa9 gave that vote in every format, and [lost commits](follower-votes-for-copy-of-old-member.md).
- **Test:** `a_follower_votes_for_a_restarted_voter_that_it_cannot_connect_to` in `crates/xalog-replication/src/control/tests/silent_members.rs`. The same schedule fails in format 4.
