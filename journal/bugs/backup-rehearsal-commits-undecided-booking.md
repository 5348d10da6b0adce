# A rehearsal of a fleet backup commits a one-sync booking that production rolls back

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the same fix for plans](copy-commits-undecided-booking.md), on real processes.
- **Symptom:** A transaction had all of its votes at the cut, and its owner then withdrew one. The copy had its row without a warning, and `--rollback` was refused.
- **Cause:** Only `restore --plan` withheld such commits from a rehearsal.
- **Fix:** Both kinds of restore share that rule: `--rehearsal` exits with 4 and names each such transaction. `--commit` and `--rollback` decide one, and `--presume-commit` commits the others, which gives the rows of a replacement.
- **Options that lost, by reasoning:** The backup could ask the stores for later decisions, but coordinators release their outcomes while it copies. Refusing only the transactions that were in doubt before the backup began would miss an owner that withdraws a recent vote.
- **Cost:** A backup under one-sync load usually has such transactions, so its regular rehearsal needs `--presume-commit`.
- **Test:** `a_copy_of_a_fleet_backup_commits_an_undecided_one_sync_transaction_only_with_a_flag` in `replication/archive/restore.rs`.
