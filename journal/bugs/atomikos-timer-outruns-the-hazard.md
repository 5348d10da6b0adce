# Under Atomikos, a failover of PostgreSQL can still roll back half of a logged commit

Status: fixed

- **Found by:** one failure of `commitThatOnlyTheOldPrimaryHasIsRepeatedAfterAFailover` on a busy machine. `4f113357` has the same code.
- **Symptom:** As in [the earlier bug](atomikos-forgets-unreplicated-commit.md): the first commit failed, the repeated one got `XAER_NOTA`, the record was deleted, and recovery rolled PostgreSQL's branch back beside xalog's committed one.
- **Cause:** That fix kept the record if a participant was still pending at the transition to `HEUR_HAZARD`. Atomikos installs the state's handler before it notifies the listeners, so its timer can repeat the commit first. The participant then looked committed.
- **Fix:** The observer notes the committing thread at `COMMITTING`, if the transaction has a resource other than xalog's. The record goes only if that thread ends the transaction without a heuristic state.
- **Cost:** Beside a database, the record now also stays for ever if only xalog's commit call has failed or reported a heuristic outcome.
- **Test:** `ResourceSafetyTest.atomikosKeepsACommitThatItsTimerRepeatsBeforeTheFailureIsReported` delays the transition. It failed before the fix.
