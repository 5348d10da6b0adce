# One idle store without rules lets a fleet export starve

Status: fixed
Scripts: subjects/store-without-rules-starves-export

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** With such a store in the list, exports beside a manager with two applications exited with `LOCK_CONFLICT`.
- **Cause:** [The search for late votes](export-starves-across-applications.md) needs every store's support, which only a store with rules announced.
- **Fix:** Every store announces it, in one more byte.
- **Test:** `snapshot_shows_a_transaction_of_two_applications_beside_a_store_without_rules` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/snapshots.rs`.
