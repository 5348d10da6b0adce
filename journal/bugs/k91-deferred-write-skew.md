# Deferred writes allow write skew beside another resource

Status: fixed
Scripts: jta/known-k91-late-first-resource-write-skew, jta/known-k16-deferred-locking-write-skew (K91, K16)

- **Found by:** the developers by reasoning, and a model tester on real processes of 0.2.0.
- **Symptom:** Two transactions each wrote a claim on one node if the other node, read through another JVM, had none. Both committed: with `setDeferredLocking`, and in retried work when a late synchronization enlisted the reader as a `FirstResource`.
- **Cause:** The reader voted read-only and released its lock before the write had one. The option never checked for other resources. Retried work checked in a synchronization that another could follow.
- **Fix:** One rule for both: a write is deferred only if the adapter guarantees to send it before any other resource votes. Under Narayana, one synchronization for each transaction sends the writes if there is another resource, or any later synchronization. A participant that prepares first lost, because it changes which transactions commit in one phase. Registering the check again until it is last lost, because two libraries that do so never finish. Cost: one more round trip for each such branch. Under Atomikos and other managers, whose participants the client cannot list, the option has no effect, so failures surface at the call.
- **Test:** `NarayanaTest.retriedWorkLocksBeforeAFirstResourceVotes`; `TransactionManagerTest.deferredWriteIsLockedBeforeAnotherResourceVotes`; `WriteBufferingTest.writeIsNotDeferredUnderAnUnknownManager`.
