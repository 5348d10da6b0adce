# Any application can split the transactions of an operator's certificate

Status: fixed
Scripts: access/operator-branches-have-no-owner

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory rolled back an operator's prepared branch that had read a shared row, and released the outcome of an operator's booking, whose other half a resolver then rolled back.
- **Cause:** A role had no `Permissions`, so its branches recorded neither an owner nor a claim.
- **Fix:** Under rules, all roles have one subject, with permissions for everything. It [owns](../branch-owners.md) votes and series like any other.
- **Wrong guess:** I first let an operator start branches in an application's series, and that application decide them. An application could then claim an operator's series on a store first, and split its bookings again.
- **Cost:** An application no longer finishes an operator's bookings, and neither starts a branch in the other's series, unless the application's rule lists `{ OU = "xalog-operator" }`.
- **Test:** `operators_and_removed_applications_keep_their_branches_and_outcomes` and `operator_uses_an_applications_series_only_if_the_rules_join_them` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`. `claim_of_a_series_gives_no_access_to_its_earlier_votes` used an operator's vote as one without an owner, and now prepares it on a node without rules.
