# A plan from the archive counts another application's vote

Status: open
Rank: 2
Scripts: none

- **Found by:** the model that fixed [the same bug in resolvers](unclaimed-series-accepts-foreign-vote.md), by reading.
- **Symptom:** Under access rules, inventory votes under the XID of billing's booking, on a store that billing's series has not used. A restore to a time at which billing's vote is in doubt commits it, on its one store.
- **Cause:** The planner builds its branches from archived records, without `owner_subject` and `application_name`, so `assess_transaction` sees no conflict.
- **Left to try:** Take a vote's owner from its prepare record. That alone is not enough, because the forger can commit: an outcome's owner is its series' claim, which may be in the base or in any chunk since.
- **Test:** `plan_counts_no_vote_of_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` is expected to fail.
