# Restoring one store splits the transactions that committed on it after its backup

Status: open
Scripts: none (K19)

- **Found by:** a model, by reading.
- **Symptom:** the other stores keep their branches of those transactions. A JTA manager that has forgotten one rolls back its branch if the backup has it in doubt, unless the operator decides it first, as docs/backup.md says.
- **Cause:** the records no longer exist on any disk of the store.
- **Fix:** none is possible for the lost records. They are what `accept-data-loss` accepts, and the store serves only after it; a fleet restore splits nothing. xalog's coordinator leaves a branch that precedes the loss in doubt. The Java client does not read that flag, and that was not attempted.
- **Test:** `end_to_end/backup.rs`, `a_restored_store_serves_only_after_its_loss_is_accepted`, for the refusal. `end_to_end/fleet/cut.rs`, `restoring_one_store_keeps_later_transactions_atomic`, is expected to fail.
