# Short-lived Java clients still use up an application's claims

Status: open
Rank: 3
Scripts: claims/short-jobs-exhaust-claims

**Found by:** a model tester, on real processes. No fix has been tried.

**Rank:** 3 (the outage of `sessions/outages-exhaust-claims`, from a rarer pattern of use)

**Severity:** under `--access-rules`, the store answers `OVERLOADED` to each new series of the application, until the outcomes expire (30 days by default).

**Promise:** journal/bugs/outages-exhaust-claims.md calls this fixed. A fleet that closes in order releases its outcomes, so its claim should become evictable.

**Trigger:** 100,000 jobs in 30 days, or 2.3 a minute, each create a client and a fleet, begin a booking before the client has connected, and close both. There is no fault. The script runs the jobs in one JVM, and calls the `XAResource` without a manager. A registered manager's recovery may connect first; that was not tested.

**Expected:** every job commits. **Got:** exactly 100,000 commit, and then none of 1,000.

**Runs:** 1 of 1, in 8 minutes. **The control was not completed:** it was stopped after about 51,000 jobs, which is below the limit. A separate run of 50 jobs left 0 released ranges, and 50 if each job called `getStoreId` first.

**0.3.0:** not run. By reading, it releases these outcomes and has no such limit, so this is the rest of the regression of 0378489b.

**Cause:** a client connects at its first request, so `SeriesOwnership.createId` finds no open stream for a new fleet's first booking, and takes the unreleased series. That is one permanent claim for each fleet object.

**Suggested fix:** wait for the first stream before drawing the ID, or release the second series at `close` if a stream has proved it.

**Test:** [`reproductions/claims/short-jobs-exhaust-claims`](../../reproductions/claims/short-jobs-exhaust-claims/run), which is expected to fail.
