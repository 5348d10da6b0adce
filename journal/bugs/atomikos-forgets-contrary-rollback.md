# After a restart, Atomikos makes a node forget an operator's rollback that contradicts its logged commit

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The booking was split by the operator, and `xalog recover` listed nothing.
- **Cause:** Atomikos's recovery calls `forget` and deletes its record after any heuristic code other than `XA_HEURHAZ`.
- **Fix:** `GuardedRecoveryManager` reports a node's contrary outcome as `XA_HEURHAZ`, and logs the XID in xalog's form.
- **Options that lost:** By reading: skipping only the `forget` deletes the record, so a later scan would presume a rollback and forget the branch then.
- **Cost:** Until `xalog forget`, each scan warns, and recovery deletes no record of a commit that it has repeated on that node.
- **Test:** `ResourceSafetyTest.atomikosKeepsAnOperatorsRollbackThatContradictsItsLoggedCommit`.
