# After a restart behind a one-way cut, two followers elected no leader

Status: fixed
Scripts: quorum/one-way-cut-blocks-vote

- **Found by:** a model tester. No release had it.
- **Symptom:** B cannot open connections to C, which restarts and is admitted. When the leader fails, nothing is served.
- **Cause:** B voted only for the process that had last answered at the candidate's address.
- **Fix:** it also votes for an admitted process that the latest claim names, unless another process answers at that address. `copies.pml` lets any member reach either process, so its result does not depend on the address.
- **Test:** `a_follower_votes_for_a_restarted_voter_that_it_cannot_connect_to` in `crates/xalog-replication/src/control/tests/silent_members.rs`.
