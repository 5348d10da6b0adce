# Short-lived Java clients still use up an application's claims

Status: fixed
Scripts: claims/short-jobs-exhaust-claims

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** Under access rules, 100,000 jobs each created a client and a fleet, and committed one booking. The store then refused each new series of the application with `OVERLOADED`.
- **Cause:** A client connects at its first request, so a new fleet's first booking found no stream, and took [the series that nobody releases](outages-exhaust-claims.md). Its claim stays until its outcome expires.
- **Fix:** While the client of its first store has never connected, a transaction waits for one connection attempt before it draws its ID. All such waits of a fleet end 5 s after the first.
- **Options that lost,** by argument: One unreleased series for the JVM does not help jobs that are processes. Releasing that series at `close` lacks [the proof](../java-memory-images.md) that no other JVM has it.
- **Cost:** A new fleet's first operation waits for its connection, even if it is a deferred write. If that store is silent, the transaction fails up to 5 s later than before.
- **Test:** `MemoryImageTest.firstTransactionOfANewClientTakesASeriesThatIsReleased`.
