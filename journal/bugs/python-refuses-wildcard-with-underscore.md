# The Python client refuses a wildcard certificate for a host name with an underscore

Status: fixed
Scripts: markers/python-refuses-wildcard-with-underscore

- **Found by:** a model tester, on real processes. It was a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** `node_1.fleet.test` got "Hostname mismatch" with `DNS:*.fleet.test`.
- **Cause:** OpenSSL matches wildcards only to letters, digits and hyphens.
- **Fix:** For such a host, the first handshake requires only a DNS name in the `subjectAltName`. gRPC then matches the host, and ignores the common name.
- **Test:** `test_wildcard_matches_a_host_name_with_an_underscore`, which failed without the fix. It also requires the refusal of another name, and of a common name alone.
