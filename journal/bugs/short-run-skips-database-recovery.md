# A short run delivers only the xalog half of its logged commits

Status: fixed
Scripts: spring/short-run-skips-database-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** After a crash, runs that closed their context within 2 s committed the xalog branches and left PostgreSQL's prepared.
- **Cause:** The pool closed, and removed its recovery resource, before `finishFirstScan`.
- **Fix:** If the log has decisions when a pool opens, `PoolLifecycle` starts a scan, and repeats it in case the first call only joined one that began without the pool. The pool's close waits until those decisions are gone or the scans have ended.
- **Cost:** With a record that Narayana keeps for ever, a short run's close waits for both scans, by reading about 20 s with the default backoff.
- **Test:** `ResourceSafetyTest.poolClosesOnlyAfterItsFirstRecoveryScan`.
