# A passing OutOfMemoryError ends the Java client's sender of decisions

Status: fixed
Scripts: known/known-b45-out-of-memory-stops-decision-sender

- **Found by:** a model reviewer; a model tester reproduced it.
- **Symptom:** An acknowledged commit kept its locks after its node had returned.
- **Cause:** The background threads caught only `RuntimeException`, and nothing started one again. A fleet's scans likewise ended if scheduling the next one failed.
- **Fix:** The sender, the resolver of orphans and a fleet's scans share one loop, which survives an `Error` in its task and in its logging. Cost: a fleet's scans have a thread of their own.
- **Wrong guess:** that catching `Error` was enough. The script still failed: the connection's thread had died without reporting it, and the sender waited for an asynchronous timeout that never came. It now runs the timeout itself, and a fleet repeats a scan that has no result after two request timeouts.
- **Test:** `OrphanResolverTest.outOfMemoryErrorDoesNotStopTheResolver`. Only the script fills a real heap.
