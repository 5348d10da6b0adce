# The outcome of an XID outside a series has no owner

Status: open
Rank: 2
Scripts: access/known-b15-foreign-xids-outside-a-series, access/foreign-sibling-exposes-undecided-write

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, a certificate without an application read `COMMITTED` for the XID of billing's JTA manager. Another application's commit under the same global transaction ID also counts as that manager's decision for `xalog transaction` and fleet restores, which then commit a branch that the manager may have rolled back, unless the commit's owner is known. A snapshot refuses a branch whose sibling has committed with an unknown owner, so an export waits for its manager.
- **Cause:** An outcome is an index entry with a kind and a time. Only a series has a claim that names its owner.
- **Done:** A running node keeps the owners of its [recent commits](foreign-sibling-splits-snapshot.md), and a plan takes the owner from the archived vote. With another owner's commit, `xalog transaction` and the plan find no decision, also for a transaction that does span applications. Another application is refused such a commit, so the Java client's recovery does not count a foreign one, unless it has `decide_all`. A restart or a failover loses those owners, a backup has none, and other outcomes never have one.
- **Tried:** Refusing `GetBranch` to certificates without an application. A repeated `Commit` reveals the same, and a revoked owner needs that answer after a lost response.
- **Left to try:** An owner number in each outcome, which changes the index, decision records and the archive.
- **Test:** `another_application_cannot_read_an_outcome_outside_a_series`, `another_applications_commit_outside_a_series_is_no_evidence_after_a_restart` and `snapshot_shows_a_branch_whose_sibling_has_committed_before_a_restart` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs` are expected to fail.
