# A restore plan needs manual decisions if one manager uses two applications

Status: fixed
Scripts: none

- **Found by:** the model that fixed [this for fleet backups](backup-across-applications-needs-decisions.md), by reading. No release has it.
- **Symptom:** `plan-restore` left each transaction undecided that is committed under one application and in doubt under another, although a later round had the rest of it. Under load, most rounds would have some.
- **Cause:** Another application's commit proves nothing, and the planner read no later round for it.
- **Fix:** The plan finds the later outcome of each branch in doubt, and then reads every store through the next complete round, whose starts follow those outcomes. It commits the transaction if the only records of it after the cut are its manager's commits of those branches. A gap, damage or an added store leaves it undecided.
- **Option that lost:** Counting the other application's commit, as 0.3.0 does, lets [another application commit a branch](foreign-xids-outside-a-series.md) in a restore.
- **Why a decision that is not archived has no fix:** The archive is then the same whether the foreign commit is the manager's or a forgery, and only the first may commit the branch. That applies to the last two rounds or so. The plan then asks the operator.
- **Cost:** For a branch that is never decided, the plan reads its store's chunks up to the archive's end.
- **Test:** `plan_commits_a_transaction_of_two_applications_that_a_later_round_shows_whole`, which now also waits for a complete round after the commit, and `plan_leaves_a_transaction_of_two_applications_undecided_after_a_later_vote_or_rollback`, in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
