# A booking that runs `SET LOCAL ROLE` commits on xalog, and its PostgreSQL half stays prepared

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** Each such booking threw `HeuristicMixedException`. Narayana's next scan committed the branch, and Atomikos never did.
- **Cause:** The branch belongs to the local role, which ends with the prepare, and PostgreSQL lets only the owner decide it. [Only Narayana's recovery](recovery-skips-pool-interceptor.md) switched to that role.
- **Fix:** `PostgresDecisions` takes the owner's role around each second-phase commit and each rollback by recovery, and then restores the session's. If that fails, it closes the connection.
- **Cost:** It shares the query of [the fix for `statement_timeout`](statement-timeout-splits-booking-at-failover.md). The rollback of such a prepared branch may wait for recovery.
- **Test:** `PostgresDecisionTest.bookingWithALocalRoleCommits`, which failed without the fix.
