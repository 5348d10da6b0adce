# Atomikos's close() deadlocks with a node's recovery thread

Status: fixed
Scripts: java8/atomikos-close-deadlocks-with-node-recovery

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** `close()` never returned if a node's scan started during the shutdown's recovery pass, which a paused node makes likely.
- **Cause:** The scan held its monitor and took Atomikos's shutdown lock to learn whether the log was closed. The shutdown takes them in the other order.
- **Fix:** The log has a flag of its own. The recovery manager, whose constructor takes another lock that the shutdown holds, is created before any scan.
- **Test:** `InterruptionTest.atomikosClosesWhileItsNodesAreScanned`.
