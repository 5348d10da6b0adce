# A store that is restored alone leaves every later transaction split

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** One store is restored alone, or waived in a fleet check, and the operator accepts its loss. The other stores keep their branches of the transactions after its backup. [Branches in doubt are protected](k19-restoring-one-store-splits-transactions.md).
- **Proof:** One run commits on A and B after B's backup, and another commits the same rows on A alone. Once the manager has forgotten the transaction and B is restored, both leave the same files. B's rows exist nowhere, and undoing A's is a fleet restore.
- **Untried:** Votes that name their participants could list the split transactions, but not repair them.
- **Test:** `restoring_one_store_splits_no_transaction` in `end_to_end/fleet/cut.rs`, expected to fail. `restoring_one_store_loses_only_its_own_branches_of_later_transactions` asserts the extent of the loss.
