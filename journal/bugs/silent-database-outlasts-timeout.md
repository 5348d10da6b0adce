# A borrow of a silent Agroal connection outlasts the transaction's timeout

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After a failover that left the idle connections silent, `getConnection` had not returned after 120 s, and the pool ran out of connections.
- **Cause:** pgjdbc 42.7.15 runs a statement in `XAResource.start`. `PoolIntegration` holds the transaction's status lock meanwhile, so the reaper could not close the connection.
- **Fix:** The start has a network timeout: the transaction's remaining time, and at most 20 s. The script's borrow then failed after 8 s, its transaction's timeout.
- **Cost:** Each silent idle connection still fails one booking.
- **Related:** A borrow that [needs a login](borrow-waits-for-silent-login.md) has no such limit.
- **Test:** `ResourceSafetyTest.borrowEndsAlthoughTheIdleConnectionIsSilent`.
