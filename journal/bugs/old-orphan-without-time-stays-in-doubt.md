# Under `--outcome-retention`, an orphan of a 0.3.0 JVM stays in doubt if its XID has no recent time

Status: open
Rank: 3
Scripts: proofs/new-jvm-leaves-old-orphan-in-doubt

- **Found by:** a model developer, as the rest of [a tester's bug](new-jvm-leaves-old-orphan-in-doubt.md). That script has a new Narayana process, and passes.
- **Symptom:** a JVM of 0.3.0 dies between its votes and its decision, and returns with the new client. Its nodes run 0.3.0, or have restarted. Under Atomikos, or if the Narayana process had run for half of the period, the branches keep their locks until an operator decides them. The client logs a warning, and the changelog has the upgrade step that avoids it.
- **Cause:** only the node's wall clock has dated the vote. The client's IDs for Atomikos are random numbers.
- **Considered, and not built:** comparing the node's time of the vote with the JVM's present time rolls back half of a commit if the node's clock was ahead at the vote and has been corrected.
- **Proof, for the records of today:** in one run the vote is young, and its sibling never voted. In the other, the node's clock was ahead by a retention period at the vote and has been corrected, the sibling's commit has expired, and the log is a copy. After the node's restart, every response is equal, and only the first run may roll back.
- **Left to try:** a node could report that it has never expired an outcome, which helps only a young store.
- **Test:** `knownBugYoungVoteOfTheReleasedClientStaysInDoubtIfItsXidHasNoTime` in `OrphanResolverTest` is expected to fail.
