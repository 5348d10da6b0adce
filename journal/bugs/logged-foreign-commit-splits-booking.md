# A second recovery applies another application's commit to the coordinator's branch

Status: fixed
Scripts: owners/logged-foreign-commit-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory voted under the XID of billing's booking, which had one of two votes. The first `xalog resolve` committed inventory's vote, and the second committed billing's.
- **Cause:** Recovery logged the commit of a vote that it had adopted. A record has no owner, so the next epoch took it for the coordinator's own decision.
- **Fix:** The commit of an adopted vote that has an owner is never logged, nor copied by a compaction. Delivery never waited for that record, so its absence is a crash before its sync, which the models cover.
- **Options that lost:** An owner in the record, which needs a new format of the decision log. Omitting the stores that only a scan had added: the foreign context can name them itself, as in the test.
- **Cost:** Under access rules, the next epoch asks the participants again.
- **Test:** `commit_of_a_foreign_vote_does_not_reach_the_next_epoch` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/recovery.rs`.
