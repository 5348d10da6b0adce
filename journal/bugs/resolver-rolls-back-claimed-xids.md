# A foreign vote makes a resolver roll back a claimed series' unused XIDs

Status: fixed
Scripts: owners/resolver-rolls-back-claimed-xids

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory voted on its own store under billing's next 100 XIDs, and named billing's store as a participant. A resolver with `decide_all` recorded 100 rollbacks there, and billing's transactions got `DUPLICATE_XID`.
- **Cause:** `expected_vote` was not compared with the claim if the XID was unknown.
- **Fix:** It is, and a mismatch is no answer.
- **Options that lost:** Answering "rolled back" without a record: the claimant could still vote. Refusing only if the local rules have the expected owner: a forger need not be in them.
- **Cost:** A booking with a missing vote waits for its manager or an operator if another application has claimed its series on that store. So it does if a new subject has made the series' first claim there, and that store's rules know neither the vote's subject nor its labels.
- **Test:** `resolver_rolls_back_no_unused_xid_of_another_applications_series` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
