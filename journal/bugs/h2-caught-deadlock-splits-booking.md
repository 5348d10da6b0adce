# A booking that catches H2's deadlock error commits without its earlier rows

Status: closed; another vendor's bug
Scripts: java21/h2-caught-deadlock-splits-booking

- **Found by:** a model tester, on real processes: 88 of 1,808 bookings under Narayana, and 69 of 1,462 under Atomikos. 0.2.0 has it too.
- **Symptom:** A booking writes to H2 and a node, catches a later statement's deadlock error, and commits. Only the node has its write.
- **Cause:** H2 2.3.232 rolls back its whole transaction, and still votes to commit.
- **Attempt:** None. The defect is H2's, and the client's check for caught errors covers only PostgreSQL.
- **Workaround:** Let the error propagate, or call `setRollbackOnly`.
- **Resolution:** H2 is refused. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.unsupportedResourceIsRefused`.
