# Java accepts a write after a sibling's read-only vote if both have the same XID

Status: fixed
Scripts: streams/java-permits-skew-under-equal-xids

- **Found by:** a model tester, on real processes.
- **Symptom:** An application used one XID on all stores. Two transactions each checked a claim, prepared that branch, and wrote the other store's claim. Both committed.
- **Cause:** [The check](early-vote-permits-write-skew.md) took an equal XID for a reuse.
- **Fix:** It refuses every XID of the global transaction while the voter's client is open.
- **Cost:** Tests that [reuse XIDs on new stores](java-refuses-reused-xids.md) must close their clients.
- **Test:** `XaProtocolTest.operationAfterASiblingsReadOnlyVoteIsRefused`.
