# `restore --commit` splits another manager's transaction if a branch voted after the cut

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the unproven rollback](restore-presumes-unproven-rollback.md).
- **Symptom:** The operator passes `--commit` for a transaction that its manager committed after the cut, although the manual and the error exclude that. The restore commits the branches that had voted, lacks the others, and exits with 0.
- **Tried:** `restore` refuses the flag if a vote of xalog's coordinator names a participant that has not voted.
- **Proof for other managers:** In one run the transaction has one branch. In another it gets a second one after the cut. The backups are equal, because such a vote names no participants. `--commit` is right in the first run, and splits the second.
- **Second reader:** A model has checked the proof, and found no gap. The second branch may start at any later time, so no wait of the backup helps. Refusing every such `--commit` would discard the transactions that their managers had confirmed before the cut.
- **Test:** `a_fleet_restore_commits_no_transaction_that_lacks_a_vote` in `end_to_end/fleet/cut.rs`, expected to fail.
