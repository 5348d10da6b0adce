# A JVM that returns never acknowledges an operator's rollback of its undecided branch

Status: fixed
Scripts: spring/manual-rollback-is-never-acknowledged

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM died between its vote and its decision, and the operator rolled the branch back. After the JVM's return, `xalog recover` still listed that decision, so its alert stayed on.
- **Cause:** Orphans are hidden from the manager, and their resolver skipped a branch that was not in doubt.
- **Fix:** The resolver decides such an orphan as if it were in doubt, and forgets the operator's rollback if its own decision is a rollback too.
- **Left to the operator:** A rollback that the siblings contradict or cannot confirm, and an operator's commit of an orphan. The node reports no age for a decided vote, so a sibling on a store whose outcomes expire confirms nothing.
- **Test:** `SiblingResolverTest.operatorRollbackOfAnOrphanIsForgottenUnlessItsSiblingHasCommitted`.
