# The Python client cannot connect while an unneeded certificate in the node's chain is not yet valid

Status: open
Rank: 4
Scripts: outages/python-refuses-future-extra-certificate

- **Found by:** a model tester, on real processes. 0.3.0 connects.
- **Symptom:** A rollover's cross-certificate is added to the node's chain before its `notBefore`, and Python fails with "certificate is not yet valid".
- **Cause:** As for [an expired one](python-refuses-expired-extra-certificate.md), gRPC checks the dates of the whole chain.
- **Option that lost, not built:** If nodes omitted these too, one with a slow clock would omit a needed intermediate that was just issued, and all clients would fail.
- **Tried, and undone:** The node omitted such a certificate if its own CA file accepted the chain without it. That file may list an intermediate or a root that clients lack, so [a slow clock failed all of those clients](slow-clock-omits-needed-intermediate.md). Requiring a self-signed anchor would still fail the clients of an old root, which need the cross-certificate.
- **Test:** The second case of `test_invalid_certificate_that_the_path_does_not_need_prevents_no_connection` is expected to fail.
