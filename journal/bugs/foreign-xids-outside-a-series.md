# The outcome of an XID outside a series has no owner

Status: fixed
Scripts: access/known-b15-foreign-xids-outside-a-series, access/foreign-sibling-exposes-undecided-write

- **Found by:** a model tester, on real processes.
- **Symptom:** Under access rules, any certificate read the outcome of a JTA manager's XID. Another application's commit under the same global transaction ID counted as that manager's decision for `xalog transaction` and restores. After a restart, a snapshot refused a branch whose own sibling had committed.
- **Cause:** An outcome had only a kind and a time. A node kept the owners of [recent commits](foreign-sibling-splits-snapshot.md) in memory.
- **Fix:** In format 5, a decision and its index entry have an owner number, and a row maps it to the owner. A subject gets a new number each week, so that a row can be deleted once its outcomes have expired. The row has the form of a claim, so backups and plans read it like one. A Java client with `decide_all` may read any outcome, so its recovery repeats a sibling's commit with `expected_vote` before it counts that.
- **Options that lost,** by argument: The whole owner in each outcome multiplies its size. A checksum of the rule's entry needs no row, but names nobody after a revocation. Logging the runs that memory had would cover only recent commits.
- **Cost:** 1 or 2 bytes for each such outcome, a lookup in a hash table for each decision, and a row for each subject and week. Outcomes from before `finalize-upgrade` have no number. The rollback of an [unused XID](unused-xids-belong-to-their-first-user.md), which the first script also shows, is another bug.
- **Test:** `outcomes_outside_a_series_keep_their_owners_after_a_replay_cleaning_and_a_rebuild` in `crates/xalog-engine/tests/engine/xid_claims.rs`. In `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`: `another_application_cannot_read_an_outcome_outside_a_series`, `another_applications_commit_outside_a_series_is_no_evidence_after_a_restart`, `snapshot_shows_a_branch_whose_sibling_has_committed_before_a_restart` and `plan_takes_the_owner_of_a_one_phase_commit_outside_a_series_from_its_number`. In Java: `AccessRulesTest.orphanFollowsOnlyItsOwnApplicationsCommitUnderDecideAll`.
