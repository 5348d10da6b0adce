# Another application's commit makes a snapshot show an undecided write

Status: fixed
Scripts: access/foreign-sibling-exposes-undecided-write

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory committed its own key under the global transaction ID of billing's prepared branch. Billing's export then had that branch's write, which billing rolled back. The script also prints wrong advice of `xalog transaction`, which is [still open](foreign-xids-outside-a-series.md).
- **Cause:** A snapshot showed a branch in doubt if any store had any commit under its global transaction ID.
- **Fix:** Under access rules, such a branch followed its own decision. That [split a snapshot](foreign-sibling-splits-snapshot.md), so it is now refused.
- **Options that lost:** Refusing a branch whose global transaction ID has another application's branch. It misses other stores and earlier commits, breaks transactions that span applications, and would lock every shard at each start.
- **Cost:** Under rules, a snapshot's read of a half-committed transaction waits for the rest of its commit.
- **Test:** `snapshot_refuses_a_branch_in_doubt_beside_another_applications_commit` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
