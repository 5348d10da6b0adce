# A resolver applies one application's list of participants to another's branches

Status: fixed
Scripts: access/resolver-obeys-foreign-context

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory prepared the XID of billing's transaction on a store that was no participant, with a context that listed one of billing's stores. `xalog resolve --watch` committed billing's branch there, and billing then rolled back the others. With another list, billing's own Java fleet rolled back half of a committed booking.
- **Cause:** A resolver took the participants from any vote, and never compared that vote with the branches that it decided.
- **Fix:** Each fence and decision names that vote's [owner and context](../branch-owners.md), and the node compares them under the branch's lock. A coordinator's recovery names the owner. Resolvers track running resolutions by vote, so that a forged one does not displace the real one.
- **Options that lost:** Comparing in the resolver, from `GetBranch`. The real vote can arrive between that answer and the rollback.
- **Cost:** A resolver's requests grow by the context and the owner.
- **Test:** `resolver_applies_another_applications_list_of_participants_only_to_its_branches` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`, and its namesake in Java's `AccessRulesTest`.
