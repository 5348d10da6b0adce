# A fleet restore can presume a rollback that contradicts a manager's log

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A fleet restore rolls back a transaction that has no commit in the cut, although its manager may have logged one, or committed it in another database. `--commit` can commit one that had not voted everywhere. See [the earlier attempts](k20-unproven-decisions.md).
- **Proof that no restore can decide it correctly:** In one run every branch votes, the cut is taken, and the manager commits. In another the manager has a further branch that refuses. The backup is equal, because a foreign vote names no participants. The stores stay atomic in both.
- **Untried:** A fix exists: refusing every unproven rollback is safe, and the test accepts it. It could be a flag. It was not built for its cost: each restore of a loaded fleet would need hundreds of flags, from a log that the same disaster may have taken.
- **Test:** `a_fleet_restore_rolls_back_no_transaction_that_its_manager_has_committed` in `end_to_end/fleet/cut.rs`, expected to fail.
