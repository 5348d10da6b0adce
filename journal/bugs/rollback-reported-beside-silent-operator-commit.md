# A Java commit reports its own decision over an operator's on a store that stays silent

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, by reading, while it fixed [the related case](rollback-reported-after-operator-commit.md). A model tester added the opposite decision.
- **Symptom:** The caller gets `RollbackException` although an operator commits the vote of a store that does not answer the rollback. Likewise `commit()` returns although an operator rolls back a vote before the commit reaches it.
- **In two phases too:** A model tester [saw it](../java-two-phase-cost.md#a-model-testers-runs) in 20 of 545 bookings with an operator's decision, and in 6 of 68 with `4f113357`. The node stayed unreachable beyond the request timeout, and the caller got the manager's decision. That case has no expected failure.
- **Narrowed:** After votes that took 500 ms or more, the caller also waits for the commits' responses, for up to 5 s, and reports a mixed outcome if one is rolled back. Cost: one more round trip and sync for those commits.
- **Why the client cannot close it:** Take two runs in which one store's vote is durable and that store is then cut off. In the second, an operator commits the vote, before or after the report. The client receives the same messages in both. So it is right in both only if it reports an unknown outcome whenever a store that may have voted is silent. That forbids the retry of every booking that meets a stopped node, which was judged worse. For a commit, it would have to wait for a second sync every time.
- **Mitigation:** `xalog commit` now refuses a one-sync vote without `--accept-split-risk`, as `xalog rollback` does. So both cases need that flag, or the protocol's own call. The flag must stay, for a sibling that is gone for good.
- **Test:** `OneSyncCommitTest.knownBugOperatorCommitOnASilentStoreIsNotReportedAsARollback` is expected to fail. `operatorRollbackBeforeTheLastVoteIsAMixedOutcome` covers the narrowing.
