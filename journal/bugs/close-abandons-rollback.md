# fleet.close() does not wait for the rollback of a running commit, and leaves its vote locked

Status: open
Rank: 4
Scripts: fleet/close-abandons-rollback

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. If this was the last JVM, the keys stay locked until a fleet or `xalog resolve --watch` runs.

**Promise:** promise (a), docs/java-client.md: `close()` "waits for the running commits, for up to the request timeout". Its Javadoc adds "until the running ones have reached all their stores".

**Trigger:** ordinary fault. The application closes its fleet during a commit. Store b has voted, is killed before its response arrives, and serves again after 3 s. The request timeout is 10 s.

**Expected:** `close()` waits for b and delivers the rollback. **Got:** `commit()` throws `RollbackException`, `close()` returns after 0.3 s, and b's branch is still in doubt 15 s after its restart.

**Runs:** 4 of 4. Without the restart, 0 of 3.

**Cause:** `OneSyncCommit.java:173` joins the acknowledgements only for a commit. For a rollback, the returned future is complete at once, so `FleetBranch.commitOnePhase` calls `endCompletion` while the rollback is still pending, and `XalogClient.close()` then drops it. The same future serves for "may release" and "nothing is left to send".

**Suggested fix:** return two futures, and call `endCompletion` once every branch that may have voted has answered its rollback.

**Test:** [`reproductions/fleet/close-abandons-rollback`](../../reproductions/fleet/close-abandons-rollback/run), which is expected to fail.

The promises:

- (a) `fleet.close()` waits for running commits for up to the request timeout, and rolls back later ones.
