# A rollback that a full node refuses blocks its client for the request timeout

Status: fixed
Scripts: space2/refused-rollback-blocks-clients

- **Found by:** a model tester, as a regression of [the limit on outcomes](outcomes-consume-the-reserve.md).
- **Symptom:** each refused JTA transaction took 10 s to fail, and so did Python's `Client.rollback`. By reading: the refused rollback then stayed first in the Java client's queue of decisions, ahead of every resent commit.
- **Cause:** the Java client rolled back a branch that the node had refused to start, and both clients repeated a rollback after `STORAGE_FULL`.
- **Fix:** in Java, `STORAGE_FULL` ends a branch without a rollback, which also removes the usual source of those outcomes. A rollback that gets it is not repeated, because only an unknown XID gets it. It is still an error in both clients, since nothing was recorded. The cost: if such a rollback overtakes a prepare of deletes that is then admitted, the branch waits for the manager's recovery.
- **Test:** `FullNodeTest`: `branchThatWasRefusedAtItsStartNeedsNoRollback` and `refusedRollbackDelaysNoLaterDecision`; `test_refused_rollback_is_not_resent` in `test_full_node.py`.
