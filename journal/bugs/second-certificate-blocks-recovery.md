# With two applications' clients of one store, Narayana replays a commit with the wrong certificate for ever

Status: fixed
Scripts: libraries/second-certificate-blocks-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM had two clients of one store, with the certificates of two applications, and died in the second phase of a commit. After its restart, every replay got `PERMISSION_DENIED`, and the branch kept its locks.
- **Cause:** A logged resource has only its store's ID, and recovery took any registered client of that store. So did a question about a sibling.
- **Fix:** If a node has several registered clients, recovery asks each for the branch, and uses the first that is not refused.
- **Options that lost,** by argument: Logging the certificate's subject fails after its replacement. Refusing the second client would stop programs that work with 0.3.0.
- **Cost:** One request for each client and replayed decision, in such a JVM only.
- **Test:** `AccessRulesTest.deserializedResourceCommitsWithTheCertificateOfTheBranchsApplication`.
