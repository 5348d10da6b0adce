# Atomikos's forced shutdown throws `ConcurrentModificationException` under load

Status: fixed
Scripts: none

- **Found by:** a model that tested [the fix of its deadlock](atomikos-shutdown-deadlocks-with-heuristic.md). 0.3.0 has it too.
- **Symptom:** `Configuration.shutdown(true)` beside eight workers threw in 5 of 5 runs, and the workers went on committing. No transaction was split.
- **Cause:** `TransactionServiceImp.shutdown` of Atomikos 6.0.0 iterates over a `HashMap` of coordinators without the lock under which transactions change it.
- **Fix:** `ForcedShutdown` replaces that map with a `ConcurrentHashMap` at the start.
- **Rejected:** Repeating the shutdown has no bound while transactions begin. Setting `shutdownInProgress_` first makes Atomikos skip the closing of its log.
- **Cost:** It uses two more of Atomikos's private fields.
- **Test:** `AtomikosShutdownTest.forcedShutdownStopsAtomikosWhileATransactionBegins`, which failed without the fix.
