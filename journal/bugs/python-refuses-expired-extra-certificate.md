# The Python client cannot connect once an unneeded certificate in the node's chain expires

Status: fixed
Scripts: markers/python-refuses-expired-extra-certificate

- **Found by:** a model tester, on real processes. It was a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** A cross-certificate or a replaced intermediate expired, and every new connection failed without a deployment. Rust and 0.3.0 connected.
- **Cause:** gRPC trusts only the node's own certificate. BoringSSL first extends the chain with all that the node sends, and checks the dates of that whole chain.
- **Fix:** At each handshake a node omits the authorities that have expired, which no valid path can use. Adding the authorities to gRPC's trust would undo the check. [One that is not yet valid](python-refuses-future-extra-certificate.md) is still sent.
- **Cost:** If an expired intermediate is needed, clients report an unknown issuer; the node's expiry metric still covers it. A node of 0.3.0 sends the whole chain, so upgrade nodes before Python clients, as the manual says.
- **Test:** `test_invalid_certificate_that_the_path_does_not_need_prevents_no_connection`, which failed without the fix.
