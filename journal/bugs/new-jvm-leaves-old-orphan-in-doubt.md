# Under `--outcome-retention`, an upgraded JVM never rolls back the orphans of a 0.3.0 JVM once their node has restarted

Status: fixed
Scripts: proofs/new-jvm-leaves-old-orphan-in-doubt

- **Found by:** a model tester, on real processes. It was a regression of [trusting no single clock](clock-step-rolls-back-java-orphan.md).
- **Symptom:** votes that were seconds old kept their locks until an operator decided them.
- **Cause:** after a node's restart, a vote's age needs the JVM's time as a second clock, and a context of 0.3.0 has none.
- **Fix:** Narayana's XID has the start time of its process, which precedes the vote. The resolver uses that. [Other votes still wait](old-orphan-without-time-stays-in-doubt.md).
- **Wrong guess:** the decision log records each run, but not its time.
- **Cost:** none.
- **Changed test:** in `restartedNodesClockAloneProvesNoAge` the vote is now really old, and only the node's clock shows a young one. Its former case is the open bug's test.
- **Test:** `voteOfTheReleasedClientIsRolledBackIfItsXidHasARecentTime` in `OrphanResolverTest`.
