# An upgraded follower votes for a copy of a member of 0.3.0, and two leaders acknowledge commits

Status: fixed
Scripts: shutdowns/follower-votes-for-copy-of-old-member

- **Found by:** a model tester, first as an anomaly of `recordcheck` in a group of mixed releases.
- **Symptom:** the address of a voter of 0.3.0 moved to a running copy of it, and back. After a partition, both sides acknowledged commits in 8 of 8 runs.
- **Cause:** df789fa9 gave a vote to any admitted process that the latest claim names. A member of 0.3.0 ignores claims, so the original stayed admitted and counted while the claim named its copy.
- **Fix:** that rule is undone, so a vote again needs the process that has last answered at the member's address. It had no model of mixed releases.
- **Cost:** [the outage that the rule had ended](one-way-cut-blocks-vote.md) is open again.
- **Test:** only the script, which passes after the change. The project has no test with a copied member of 0.3.0.
