# Java refuses XIDs that a read-only transaction has used on other stores

Status: fixed
Scripts: streams/java-refuses-reused-xids

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** An application's tests used constant XIDs on new stores. After one read-only transaction, the next test's first operation threw `IllegalStateException`.
- **Cause:** [The record of read-only votes](early-vote-permits-write-skew.md) lasted for the JVM's next 10,000, and took only the last voter's XID for a reuse.
- **Fix:** The record names the voters' clients, and ends when they are closed.
- **Still refused:** A reuse while a voter's client is open. It makes the same calls as [a late sibling with an equal XID](java-permits-skew-under-equal-xids.md), which permits write skew. The error says to close the client, and the changelog has that step. The tester's script left its clients open, and passes only if it closes them.
- **Test:** `XaProtocolTest.xidsOfAClosedClientsReadOnlyVotesCanBeReusedOnAnotherStore`.
