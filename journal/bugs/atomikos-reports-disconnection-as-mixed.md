# Under Atomikos, a booking that has lost its PostgreSQL connection gets `HeuristicMixedException`, although nothing has committed

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, as a lead. It then repeated on real processes.
- **Symptom:** PostgreSQL ends the connection before the booking's first statement, and the application catches that statement's error and commits. Both halves roll back, but `commit()` throws "Heuristic Hazard Exception". The manual promises `RollbackException` after an SQL error, and forbids repeating the work after a heuristic one. Nothing is split.
- **Cause, by reading:** The driver's transaction state does not show a lost connection, so the client lets the prepare start. Atomikos takes the failed calls on that branch for an unknown outcome.
- **Not attempted:** A veto of a closed connection before the prepare. The rollback on that connection fails too, so the client would also have to replace that result, and only for a branch whose prepare was never sent.
- **Test:** `DatabaseStatementTest.knownBugDisconnectionIsAMixedOutcomeUnderAtomikos` is an expected failure.
