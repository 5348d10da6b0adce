# Restoring one store splits the transactions that committed on it after its backup

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: none (K19)

- **Found by:** a model, by reading.
- **Symptom:** the other stores keep their branches of those transactions. A JTA manager that has forgotten one rolled back its branch if the backup had it in doubt, unless the operator decided it first.
- **Cause:** the records no longer exist on any disk of the store.
- **Fixed, branches in doubt:** The node refuses another manager's rollback of a branch that was prepared before an accepted loss, with `INVALID_STATE`. xalog's coordinator already left it in doubt. A check in the Java client would have covered only that client. Cost: such a branch keeps its locks until an operator decides it, even if its manager never committed it.
- **Still open, later transactions:** Their rows were only in the lost records. Run 1 commits on A and B after B's backup, and run 2 commits the same rows on A alone. Once the manager has forgotten the transaction and B is restored, the two leave the same files. Undoing A's part needs a fleet restore, which splits nothing, and the store serves only after `accept-data-loss`. No fix is left to try.
- **Test:** `end_to_end/backup.rs`, `a_restored_store_serves_only_after_its_loss_is_accepted`; `end_to_end/fleet/cut.rs`, `only_an_operator_or_a_fleet_restore_rolls_back_a_foreign_vote_from_before_an_accepted_loss`, and `restoring_one_store_loses_only_its_own_branches_of_later_transactions`.
- **Regression:** The refusal ended each pass of the Java client's `OrphanResolver`, so no later orphan on that node was decided (coordinator8/refused-rollback-blocks-jta-orphans). It now warns and goes on. `LostDecisionTest.rollbackThatARestoredStoreRefusesDelaysNoOtherOrphan` tests it.
- **Regression:** The refusal also met [the proven rollback of a vote of 0.1.0](node-refuses-coordinator-rollback-of-0.1.0-vote.md), which is fixed in part.
