# Bookings that wait for an in-doubt row keep recovery from committing it

Status: fixed
Scripts: spring/recovery-waits-for-the-blocked-pool

- **Found by:** a model tester, on real processes.
- **Symptom:** A recovery of 2 s took 182 s.
- **Cause:** Recovery borrowed from the pool, all of whose connections waited for that branch's lock.
- **Fix:** It has [its own connections](recovery-keeps-a-dead-connection.md). In one run of the script, the commit arrived 1.5 s after the restart.
- **Test:** `ResourceSafetyTest.recoveryNeedsNoConnectionOfThePool`.
