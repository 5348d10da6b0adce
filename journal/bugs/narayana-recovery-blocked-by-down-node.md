# One node that is down delays Narayana's recovery of all others

Status: fixed
Scripts: java/narayana-recovery-blocked-by-down-node

- **Found by:** a model tester.
- **Symptom:** after a restart, a healthy node got its logged commits at one per 10 s.
- **Cause:** Narayana replays on one thread, and each commit for the down node was resent on it for the request timeout.
- **Fix:** a replay makes one attempt, and none while the node has unanswered decisions; the background sender delivers it. Branches without a record whose sibling is on the down node now wait for it on purpose: see the [decision log](../java-decision-log.md).
- **Test:** `SerializationTest.replayedCommitDoesNotWaitForANodeThatIsDown`.
