# No resolver finishes or reports a one-sync booking that began before its JVM had reconnected to a store with an accepted loss

Status: fixed
Scripts: evidence/vote-with-point-before-loss-is-never-resolved

- **Found by:** a model tester, on real processes.
- **Symptom:** An acknowledged booking stayed in doubt on both stores, and no resolver logged anything.
- **Cause:** The vote's context had the history point of a closed stream, from before the accepted loss. The store refused every conditional rollback with that point, while the vote itself followed the loss, so resolvers took it for an old disk.
- **Fix:** A commit first connects to each voter, takes the point from that stream, and sends the vote on no other. Cost: no vote is sent while a store is reconnecting, and a stream that closes before its vote's turn rolls the commit back, retryably. A vote of a client of 0.3.0 can still need an operator.
- **Test:** `OneSyncCommitTest.voteThatPrecedesTheConnectionToAStoreWithAnAcceptedLossIsResolved`.
