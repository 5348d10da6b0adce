# After a correct fleet restore, `resolve` calls atomic transactions not atomic

Status: fixed
Scripts: operator7/resolve-calls-restored-fleet-not-atomic

- **Found by:** a model tester, on real processes.
- **Symptom:** It exited with 9 and asked for repairs, for logged commits that were absent on all of their stores.
- **Cause:** Each refused branch was reported by itself.
- **Fix:** Recovery asks every participant of a logged commit first. If none has it, in doubt or committed, and one has accepted a loss, it lists the transaction as discarded, and `resolve` exits with 0.
- **Test:** `crates/xalog/tests/end_to_end/fleet/backup.rs`, `a_coordinator_whose_log_is_newer_than_the_cut_splits_no_transaction`.
