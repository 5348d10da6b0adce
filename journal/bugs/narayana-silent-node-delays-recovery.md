# A silent node delays Narayana's recovery of the others

Status: fixed
Scripts: clients14/narayana-silent-node-delays-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM beside PostgreSQL restarts while an unrelated node is paused. After 480 s, 5 of 14 logged commits were still locked on a healthy node; without the pause, none after 6 s. 0.2.0 fails too.
- **Cause:** Narayana scans every resource again for each record whose PostgreSQL branch has committed, and `XalogXaResource.recover` waits 10 s each time.
- **Fix:** After a scan that took at least 500 ms to fail, the recovery resource's scans fail at once with `XAER_RMFAIL`, never with an empty list, until a scan in the background succeeds or fails fast twice in a row. On real processes, all 14 commits were delivered after 10 s; without the fix, 10 were still locked after 90 s.
- **Second find:** At first one fast failure ended that state. A model tester saw recovery take over 40 s in 5 of 14 runs, because the background scan joined the connection attempt that was expiring.
- **Cost:** Each silent node still delays recovery by one request timeout. A scan between the node's return and the background scan's success fails, and waits for the manager's next period.
- **Test:** `SilentNodeTest.repeatedScanFailsWithoutARequestUntilTheNodeAnswers` and `scansKeepFailingWithoutARequestAfterAConnectionAttemptExpires`, which depends on that race and does not fail in every run without the fix.
