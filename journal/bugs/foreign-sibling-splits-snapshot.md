# Another application's commit makes a fleet snapshot show half of a booking

Status: fixed
Scripts: owners/foreign-sibling-splits-snapshot

- **Found by:** a model tester, on real processes.
- **Symptom:** Billing's booking had voted on one store, and was active on the other. Inventory committed under its global transaction ID. A snapshot from then showed the booking on the first store only, once billing had committed it.
- **Cause:** [The earlier fix](foreign-sibling-exposes-undecided-write.md) let the branch follow its decision, which still took the commit for proof that every sibling had voted.
- **Fix:** A store appends the owners of its commits to its evidence, and the branch's store compares them with the vote's. Without a match, a two-phase branch is refused. The owner is the series' claimant. Outside a series, each shard keeps the owners of its commits in memory, for its last 1,024 changes of owner.
- **Options that lost:** Hiding or flagging the branch: one manager may use the certificates of two applications, and then the commit is real. A new variant of the evidence, which 0.3.0 could not decode; it ignores appended bytes.
- **Cost:** A snapshot refuses the keys of a half-committed transaction that spans applications, or [whose commit precedes a restart](foreign-xids-outside-a-series.md). A commit on a node of 0.3.0, or without rules, counts as before.
- **Test:** `snapshot_refuses_a_branch_in_doubt_beside_another_applications_commit` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`. It replaces `snapshot_shows_a_branch_in_doubt_only_after_its_own_commit`, which expected such a branch to follow its decision, on one store.
