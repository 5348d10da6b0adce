# A plan rolls back a JTA branch whose sibling is not archived

Status: fixed
Scripts: followup/plan-ignores-unarchived-jta-sibling

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A Narayana commit had reached only a store that the archiver lacked. The plan rolled the other branch back without a warning.
- **Cause:** The shared rule read participants only from the contexts of xalog's coordinator.
- **Fix:** It also reads the Java client's. A store that one names, and that gave no answer, leaves the transaction undecided in a plan, a fleet backup and `xalog transaction`.
- **Test:** `a_vote_whose_sibling_is_not_in_the_archive_needs_a_flag` in `replication/archive/restore.rs`, and `store_that_a_java_vote_names_must_answer` in `assessment.rs`.
