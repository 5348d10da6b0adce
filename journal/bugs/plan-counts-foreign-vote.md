# A plan from the archive counts another application's vote

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the same bug in resolvers](unclaimed-series-accepts-foreign-vote.md), by reading.
- **Symptom:** Under access rules, inventory votes under the XID of billing's booking, on a store that billing's series has not used. A restore to a time at which billing's vote is in doubt commits it, on its one store.
- **Cause:** The planner builds its branches from archived records, without `owner_subject` and `application_name`, so `assess_transaction` sees no conflict.
- **Fix:** A vote has the owner in its prepare record, and an outcome that of its vote. For a read-only vote, a one-phase commit, or a vote before the rounds that the plan reads, the planner takes the series' claims from the base and replays their changes up to the outcome. Branches of two applications leave the decision to an operator.
- **Options that lost:** The claim at the cut: the forger can have it evicted, and billing can claim the series afterwards.
- **Cost:** Under access rules, such an outcome beside a vote in doubt makes the plan read that store's base index and every chunk since.
- **Tests:** `plan_counts_no_vote_of_another_application` and `plan_takes_the_owner_of_a_read_only_vote_from_its_claim` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
