# Two processes from one memory image repeat the XIDs of a manager or a coordinator

Status: open, in part
Rank: 2
Scripts: none

- **Found by:** a model developer, by reading, after [the fleet's fix](../java-memory-images.md). The tests use two clients with one XID.
- **Symptom:** A copy's rollback ends the original's prepared branch in a two-phase commit. Two copies of a running Rust coordinator share their epoch and sequence numbers in the same way, and one took the other's commit for its own.
- **Cause:** Narayana, Atomikos and the Rust coordinator derive their XIDs from state in memory, and the image also copies their open decision log.
- **Not affected:** a fleet's one-sync commits, Java's local transactions, and Python, which draws 16 random bytes for each transaction.
- **First fixed part:** In Java, a copy's unanswered one-phase commit found the original's, and reported success without a write. That needed the commit to be the branch's first request. Under a manager's XID, the branch now starts first, which only one copy can do. Cost: one more round trip, with its locks held, for deferred writes on one store's own resource.
- **Second fixed part:** A copy's first request is usually lost on a dead stream, and its rollback followed. Each Java context now has 6 random bytes, and the rollback of a running branch names its own vote, or none, in `ExpectedVote`. The node refuses it for any other vote. That needs no detection of the copy. Nodes of 0.3.0 ignore the field, and a manager without an adapter has no context, so there it covers only branches that have not asked for a vote. Cost: 14 bytes in each vote, and the context in each rollback.
- **Third fixed part:** The Rust coordinator infers a commit from an XID's outcome only for a branch that it has seen itself start, which only one copy can do. `commit_one_phase` starts its branch first. Cost: one more request and round trip, with no lock on the node; we did not measure it. A marked transaction whose first request to a store fails, and which the stores show as committed, ends with `OutcomeUnknown`. Cost: so does a real commit whose vote's response was lost and which a resolver has finished. A nonce in the context would not avoid that, because an outcome has no context. Three tests of lost responses and one of a duplicate now start their branch first, so that the affected request is still the commit or the vote.
- **Still open:** A rollback without a running branch names no vote. So a copy's recovery rolls back the original's branch if that stays in doubt over two scans, in xalog and in a database. Under a manager without an adapter a vote has no context and so no random bytes, and a copy that has asked for a vote still rolls back the original's unconditionally (by reading). An image from between a vote and its decision has the same random bytes. A copy of the Rust coordinator still rolls back the original's votes, by its own failed transactions or by its recovery, and releases the original's outcomes. If a node's restart loses one copy's started branch, the other can start and commit that XID before the first has asked for the outcome (by reading). Random branch qualifiers, as in Java, need a new record in the decision log, and 0.3.0 would not recover such XIDs.
- **Considered, and not built:** A nonce cannot go into a manager's XID, because its log and its recovery name the branch by it. Refusing work after the loss of all streams would stop every such JVM at a network outage.
- **Left to try:** A new run ID and XID series, or a new epoch, whenever a process has lost all its streams. Both copies lose theirs or only one does, and the other keeps the old series, so each would also have to stop presuming aborts beyond the last ID that it drew itself. Narayana keeps its series in static fields of `Uid`, and the coordinator's epoch is constant in its table, its sessions and its releases.
- **Test:** In `MemoryImageTest`, `knownBugRecoveryOfACopyDoesNotListTheVoteOfTheOriginal` is expected to fail. `unansweredCommitUnderAManagersXidIsNotTakenForThatOfTheOriginal`, `rollbackUnderAManagersXidLeavesTheVoteOfTheOriginal` and `unansweredVoteUnderAManagersXidLeavesTheVoteOfTheOriginal` cover the fixed parts. `NarayanaTest.retriedWorkDoesNotRepeatAfterAnUnknownOutcome` now writes at once, so that its unanswered request is still the commit. In the coordinator's `reported_outcomes.rs`, `commit_of_another_process_under_the_same_xid_is_not_reported_as_the_own` covers the third, and `failed_transaction_leaves_the_vote_of_another_process_under_the_same_xid` is expected to fail.
