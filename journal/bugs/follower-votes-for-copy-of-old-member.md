# An upgraded follower votes for a copy of a member of 0.3.0, and two leaders acknowledge commits

Status: fixed
Scripts: shutdowns/follower-votes-for-copy-of-old-member

- **Found by:** a model tester, first as an anomaly of `recordcheck` in a group of mixed releases.
- **Symptom:** the address of a voter of 0.3.0 moved to a running copy of it, and back. After a partition, both sides acknowledged commits in 8 of 8 runs.
- **Cause:** df789fa9 gave a vote to any admitted process that the latest claim names. A member of 0.3.0 ignores claims, so the original stayed admitted and counted while the claim named its copy.
- **Fix:** that rule is undone, so a vote again needs the process that has last answered at the member's address. It had no model of mixed releases.
- **Cost:** the rule now applies only from format 5 on, so [the outage that it had ended](one-way-cut-blocks-vote-in-format-4.md) remains in format 4.
- **Test:** `a_copy_of_a_voter_that_ignores_claims_gets_no_vote_after_its_address_has_returned` in `crates/xalog-replication/src/control/tests/copies.rs`, which fails with the planted bug `control-claim-gets-vote-in-format-4`.
