# Nearly every fleet backup needs manual decisions if one manager uses two applications

Status: fixed
Scripts: subjects/backup-across-applications-needs-decisions

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** Under load, 26 of 30 restores exited with 4, for transactions that their manager had long forgotten. The message did not say that a branch had committed.
- **Cause:** Nearly every cut has a booking between its two commits, and [another application's commit proves nothing](foreign-xids-outside-a-series.md).
- **Fix:** As [a snapshot does](export-starves-across-applications.md), `backup` waits for the decisions of such branches, and then asks every store again. It records a commit if the manager has committed them all, and no store has a further branch or may have lost one. Otherwise the transaction stays undecided, and the message names the commit. An archive's plan had [the same bug](plan-across-applications-needs-decisions.md).
- **Option that lost:** Counting the foreign commit again, which lets another application commit a branch in a restore.
- **Cost:** Two or more `GetTransaction` calls to each store for each such transaction. A stalled one delays the backup until `--timeout` after the cut.
- **Test:** `backup_commits_a_transaction_of_two_applications_unless_it_has_a_vote_after_the_cut` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`, and the test in `crates/xalog/src/commands/fleet_backup/later_commits.rs`.
