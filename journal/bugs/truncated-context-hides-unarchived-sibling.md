# A plan rolls back a Java branch whose truncated context omits a sibling outside the archive

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed [the case of a named sibling](plan-ignores-unarchived-jta-sibling.md). The test builds such a context; no JVM has shown it.
- **Symptom:** A transaction has more siblings than fit in a context, which is at least 24, and the omitted one is on a store that is not archived. If only that one has committed, a plan rolls the others back without a warning.
- **Cause:** `list_sibling_stores` in `assessment.rs` ignores the truncation marker.
- **Tried:** No fix was built. A truncated context could count as a store that has not answered, as in the Java resolver. Every such transaction in doubt would then need a flag, and `store_that_a_java_vote_names_must_answer` would have to expect that.
- **Test:** `a_vote_with_a_truncated_list_of_siblings_needs_a_flag` in `replication/archive/restore.rs`, expected to fail.
