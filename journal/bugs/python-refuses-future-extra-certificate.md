# The Python client cannot connect while an unneeded certificate in the node's chain is not yet valid, if nodes and clients have separate authorities

Status: open, in part
Rank: 4
Scripts: outages/python-refuses-future-extra-certificate

- **Found by:** a model tester, on real processes. 0.3.0 connects.
- **Symptom:** A rollover's cross-certificate is added to the node's chain before its `notBefore`, and Python fails with "certificate is not yet valid".
- **Cause:** As for [an expired one](python-refuses-expired-extra-certificate.md), gRPC checks the dates of the whole chain.
- **Option that lost, not built:** If nodes omitted these too, one with a slow clock would omit a needed intermediate that was just issued, and all clients would fail.
- **Fix, in part:** A node omits such a certificate if its own CA file accepts the chain without it. Under a slow clock that check fails for a needed intermediate, which is then sent.
- **Still open:** A node whose CA file lacks its own authority cannot tell which certificates a path needs. Adding that authority would also admit its certificates as clients.
- **Tests:** The second case of `test_invalid_certificate_that_the_path_does_not_need_prevents_no_connection` was expected to fail, and passes. The third is expected to fail.
