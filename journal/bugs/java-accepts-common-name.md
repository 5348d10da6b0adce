# The Java client accepts a node's certificate by its common name

Status: fixed
Scripts: followup/java-accepts-common-name

- **Found by:** a model tester, on real processes.
- **Symptom:** A certificate of the same authority had the node's host name as its common name, and no DNS name. `xalog put` refused that server, and the Java client committed on it. Java also accepted `*.test` and `node*.zone.test`.
- **Cause:** `NodeTrustManager` left names without an underscore to the JDK, which has wider rules than rustls.
- **Fix:** It applies its own comparison with the DNS names to every host name, after the JDK's checks. IP addresses stay with the JDK, which has no fallback for them.
- **Cost:** A node's certificate without a matching `subjectAltName` must be reissued. No command, peer or Rust client ever accepted it.
- **Test:** `TlsTest.mismatchIsRefusedDespiteTheCommonName`. Its case `node1.test` without an alternative name was in `matchingNameIsAccepted`, which asserted the faulty result. [The Python client](python-accepts-common-name.md) had a similar bug.
