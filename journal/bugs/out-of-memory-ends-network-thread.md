# A passing OutOfMemoryError ends the network thread of all Java clients

Status: fixed
Scripts: known/known-b45-out-of-memory-ends-network-thread

- **Found by:** a model tester.
- **Symptom:** After the heap had been full for 3 s, every request timed out until the JVM restarted, even those of a new client.
- **Cause:** An `Error` ends Netty's event loop, and the client kept that loop until its last user closed.
- **Fix:** A stream whose loop has ended takes no request, and the next connection replaces the loops. A connection attempt whose thread has died is repeated. Cost: none; requests on the lost streams fail retryably.
- **Test:** `NetworkThreadsTest.eventLoopsAreReplacedOnceOneHasEnded`. Only the script fills a real heap.
