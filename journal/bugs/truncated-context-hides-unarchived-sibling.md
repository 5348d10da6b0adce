# A plan rolls back a Java branch whose truncated context omits a sibling outside the archive

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed [the case of a named sibling](plan-ignores-unarchived-jta-sibling.md). The test builds such a context; no JVM has shown it.
- **Symptom:** A transaction has more siblings than fit in a context, which is at least 24, and the omitted one is on a store that is not archived. If only that one has committed, a plan rolls the others back without a warning.
- **Cause:** `list_sibling_stores` in `assessment.rs` ignores the truncation marker.
- **Fix:** A truncated context counts as a store that has not answered, as in the Java resolver. Only an outcome then decides the transaction, in a plan, a fleet backup and `xalog transaction`.
- **Cost:** Such a transaction needs a flag if it is in doubt at a cut and no branch is decided.
- **Changed test:** `store_that_a_java_vote_names_must_answer` expected a rollback for a truncated context, which was this bug. It now expects no decision, and keeps its case without the marker.
- **Test:** `a_vote_with_a_truncated_list_of_siblings_needs_a_flag` in `replication/archive/restore.rs`.
