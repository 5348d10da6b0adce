# A restore plan needs manual decisions if one manager uses two applications

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that fixed [this for fleet backups](backup-across-applications-needs-decisions.md), by reading. No release has it.
- **Symptom:** `plan-restore` leaves each transaction undecided that is committed under one application and in doubt under another, although a later round has the rest of it. Under load, most rounds would have some.
- **Cause:** Another application's commit proves nothing, and the planner reads no round after its own.
- **Tried:** Counting that commit, as 0.3.0 does, lets [another application commit a branch](foreign-xids-outside-a-series.md) in a restore, which is worse than this refusal.
- **Left to try:** Reading the later rounds for the branch's commit and for further votes, as `backup` asks the stores. It was not built. Every store must be read, on the same chain, through one complete round after that commit, or a late vote could be missed.
- **Why the archive's last round has no fix:** It is the same whether the foreign commit is the manager's or a forgery, and only the first may commit the branch.
- **Workaround:** Put all certificates of one manager in one application.
- **Test:** `plan_commits_a_transaction_of_two_applications_that_a_later_round_shows_whole` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
