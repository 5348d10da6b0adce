# A fleet restore can presume a rollback that contradicts a manager's log

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A fleet restore rolled back a transaction that had no commit in the cut, and exited with 0, although its manager had logged a commit before the backup, or committed it in another database. See [the earlier attempts](k20-unproven-decisions.md).
- **Cause:** "Every branch has voted, and the manager has logged a commit" and "it has logged none" leave the same stores. `restore` assumed the second.
- **Fix:** `restore` exits with 4 before it copies anything, and lists those transactions, until each has `--commit` or `--rollback`, or the operator passes `--presume-abort`. It asks only about a transaction with a vote from before the backup began, or before the round that precedes the plan's. A later vote has a later commit, which `--accept-data-loss` discards like any other. `backup` first waits up to 1 s for the decisions of the branches in doubt, so a loaded, healthy fleet needs no flag.
- **Option that lost:** Asking about every presumed rollback, which would be hundreds for each restore of a loaded fleet.
- **Cost:** A restore script needs a flag if a branch was stuck, or was in doubt in a backup of 0.3.0, which does not record the votes' order. A backup beside a stuck branch takes 1 s longer.
- **Related:** [A wrong `--commit`](restore-commits-without-later-vote.md) is still accepted.
- **Changed tests:** Those that restore a stuck branch, or a fleet under faults, pass `--presume-abort`, and expect the same rows.
- **Test:** `a_fleet_restore_rolls_back_no_transaction_that_its_manager_has_committed` in `end_to_end/fleet/cut.rs`, `a_branch_in_doubt_since_before_the_base_follows_its_evidence_or_needs_a_flag` in `replication/archive/restore.rs`, and `votes_are_recent_only_if_all_follow_the_previous_round`. `a_fleet_restore_needs_no_flag_for_a_vote_after_the_start_of_its_backup` and `a_vote_after_the_previous_round_needs_no_flag` fail if `restore` asks about a recent vote.
