# A full node keeps branches in doubt on healthy nodes

Status: fixed
Scripts: space2/full-node-blocks-resolution

- **Found by:** a model tester, as a regression of [the limit on outcomes](outcomes-consume-the-reserve.md).
- **Symptom:** once a full node refused rollbacks of unknown XIDs, `xalog resolve` could not finish a dead coordinator's transactions, and their branches on healthy nodes stayed locked.
- **Cause:** a resolver needs a recorded rollback from the node that has not voted. The node classed it with the rollbacks that a manager sends after each refused branch.
- **Fix:** a conditional rollback is admitted for as long as deletes are. xalog's coordinator releases those outcomes. The Java client had the same need in the recovery of orphans and both it and the Python client in resolving a one-phase commit; they now send `UNLESS_FENCED` there. A condition on all their rollbacks lost: it would bring the flood back, and report a forgotten heuristic decision again. The Rust client and coordinator settle an unanswered one-phase commit without a condition, so they report an unknown outcome on such a node; no lock depends on that.
- **Test:** `a_resolver_can_exclude_a_vote_after_other_rollbacks_of_unknown_xids_are_refused` in `crates/xalog-engine/tests/engine/reserve.rs`, `FullNodeTest.outcomeOfAnUnknownXidIsResolved`, and its twin in `test_full_node.py`. `OrphanResolverTest.fullSiblingDoesNotKeepAnOrphanInDoubt` has the orphans' call.
