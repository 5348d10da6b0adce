# Two processes from one memory image repeat the XIDs of a manager or a coordinator

Status: open
Rank: 2

- **Found by:** a model developer, by reading, after [the fleet's fix](../java-memory-images.md). The test shows it with two clients and one XID.
- **Symptom:** If a copy's one-phase commit on one store's resource gets no response, it finds the original's commit and reports success without a write. By reading, a copy's rollback can also end the original's prepared branch in a two-phase commit, and two copies of a running Rust coordinator share their epoch and sequence numbers in the same way.
- **Cause:** Narayana, Atomikos and the Rust coordinator derive their XIDs from state in memory, and the image also copies their open decision log.
- **Not affected:** a fleet's one-sync commits, Java's local transactions, and Python, which draws 16 random bytes for each transaction.
- **Considered, and not built:** A nonce cannot go into a manager's XID, because its log and its recovery name the branch by it. Refusing work after the loss of all streams would stop every such JVM at a network outage.
- **Left to try:** `ExpectedVote` with a nonce in `coordinator_context` for Java's decisions, and a new epoch whenever the Rust coordinator has lost all its streams.
- **Test:** `MemoryImageTest.knownBugUnansweredCommitUnderAManagersXidIsNotTakenForThatOfTheOriginal` is expected to fail.
