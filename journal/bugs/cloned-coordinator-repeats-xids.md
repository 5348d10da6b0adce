# Two processes from one memory image repeat the XIDs of a manager or a coordinator

Status: open
Rank: 2
Scripts: none

- **Found by:** a model developer, by reading, after [the fleet's fix](../java-memory-images.md). The tests use two clients with one XID.
- **Symptom:** A copy's rollback ends the original's prepared branch in a two-phase commit. By reading, two copies of a running Rust coordinator share their epoch and sequence numbers in the same way, and one can take the other's commit for its own.
- **Cause:** Narayana, Atomikos and the Rust coordinator derive their XIDs from state in memory, and the image also copies their open decision log.
- **Not affected:** a fleet's one-sync commits, Java's local transactions, and Python, which draws 16 random bytes for each transaction.
- **Fixed part:** In Java, a copy's unanswered one-phase commit found the original's, and reported success without a write. That needed the commit to be the branch's first request. Under a manager's XID, the branch now starts first, which only one copy can do. Cost: one more round trip, with its locks held, for deferred writes on one store's own resource.
- **Considered, and not built:** A nonce cannot go into a manager's XID, because its log and its recovery name the branch by it. `ExpectedVote` with a nonce would protect xalog's branches, but each copy's recovery would still roll back the other's in a database. Refusing work after the loss of all streams would stop every such JVM at a network outage.
- **Left to try:** a new run ID and XID series, or a new epoch, whenever a process has lost all its streams.
- **Test:** `MemoryImageTest.knownBugRollbackUnderAManagersXidLeavesTheVoteOfTheOriginal` is expected to fail. `unansweredCommitUnderAManagersXidIsNotTakenForThatOfTheOriginal` covers the fixed part. `NarayanaTest.retriedWorkDoesNotRepeatAfterAnUnknownOutcome` now writes at once, so that its unanswered request is still the commit.
