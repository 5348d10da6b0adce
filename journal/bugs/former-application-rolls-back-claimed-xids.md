# After an application is split, the other part can make a resolver roll back its claimed XIDs

Status: fixed
Scripts: subjects/former-application-rolls-back-claimed-xids

- **Found by:** a model tester, on real processes.
- **Symptom:** Billing left the application `shared`, and started a branch in its series. Inventory then voted under billing's next XIDs on another store, a resolver rolled them back on the first, and billing got `DUPLICATE_XID`.
- **Cause:** Billing's earlier row stays as a former claimant, and `expected_vote` matched any subject of that row's application.
- **Fix:** For an unused XID, a former claimant matches only its own vote, or one whose logged list has its entry.
- **Cost:** A dead process's vote waits for an operator if only a former claimant that it did not list joins it with the claim.
- **Test:** `former_application_of_a_claimant_lets_no_resolver_roll_back_its_unused_xid` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/identity.rs`.
