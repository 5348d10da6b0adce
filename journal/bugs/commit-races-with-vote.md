# `xalog commit` commits a one-sync vote that arrives between its two requests

Status: fixed
Scripts: runbooks/commit-races-with-vote

- **Found by:** a model tester, on real processes behind 300 ms of latency. 0.3.0 has no guard at all.
- **Symptom:** The branch was active at the command's `GetBranch`, and voted before its `Commit`. The command exited with 0 without `--accept-split-risk`, and a sibling that never voted split the transaction.
- **Cause:** `rollback` closes that window with a condition, and `commit`, which has none, discarded it.
- **Fix:** `commit` sends nothing for a branch that may still vote. It exits with 4 for an active one and with 3 for an unknown one, as the node would answer.
- **Test:** `commit_does_not_decide_a_vote_that_arrives_after_its_check`, which failed without the fix. The script passes.
