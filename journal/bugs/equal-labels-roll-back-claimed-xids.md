# With equal labels on two stores, one application has a resolver roll back another's unused XIDs

Status: fixed
Scripts: labels/equal-labels-roll-back-claimed-xids

- **Found by:** a model tester, on real processes.
- **Symptom:** two stores each named a different application `writer`, with the same `write` list. After one's votes, the other's next 20 transactions got `DUPLICATE_XID`.
- **Cause:** 4a8d5428 let equal labels match the claim of an unknown XID, to resolve [a moved subject's vote](moved-subject-leaves-vote-in-doubt.md).
- **Fix:** that rule is undone. The lesser bug has [another fix](../application-identity.md).
- **Test:** `equal_names_and_prefixes_let_no_resolver_roll_back_another_applications_unused_xid` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/identity.rs`.
