# A restore refuses one application's bookings if the stores name that application differently

Status: fixed
Scripts: claims/plan-compares-local-names

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** Two stores grouped two subjects alike, under different names. `xalog transaction` and a plan found no decision for a booking that was between its commits.
- **Cause:** `describe_owner_conflict` compared names from two stores' rules.
- **Fix:** It applies the nodes' rule, by which an application is [identified by its subjects](../application-identity.md). `GetTransaction` reports those.
- **Test:** `commit_counts_under_another_name_and_not_under_an_equal_name_without_a_common_subject` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/identity.rs`.
