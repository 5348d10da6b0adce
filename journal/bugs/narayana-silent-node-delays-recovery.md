# A silent node delays Narayana's recovery of the others

Status: open
Scripts: clients14/narayana-silent-node-delays-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM beside PostgreSQL restarts while an unrelated node is paused. After 480 s, 5 of 14 logged commits were still locked on a healthy node; without the pause, none after 6 s. 0.2.0 fails too.
- **Cause:** Narayana scans every resource again for each record whose PostgreSQL branch has committed, and `XalogXaResource.recover` waits 10 s each time.
- **Fix:** None was finished.
- **Test:** None in the suites, for lack of time.
