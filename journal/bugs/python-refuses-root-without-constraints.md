# The Python client refuses a root of version 3 without `basicConstraints`, which 0.3.0 accepts

Status: fixed
Scripts: markers/python-refuses-root-without-constraints

- **Found by:** a model tester, on real processes. It was a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** Every connection failed with "invalid CA certificate". `openssl x509 -req -key` writes such a root since OpenSSL 3.2.
- **Cause:** OpenSSL checks the CA flag of a trust anchor unless it has version 1, and BoringSSL and rustls never do. Python's `ssl` has no flag against that.
- **Fix:** After a failed verification, the check repeats with a copy of each such root that says version 1. Nobody verifies a root's own signature. An earlier rewriting of authorities [refused valid deployments](python-refuses-rollover-authority.md), so this one follows only a failure, and changes only a certificate that OpenSSL accepts as an issuer afterwards and not before.
- **Cost:** Under such a root, each connection takes one more handshake, which the node logs as a rejection.
- **Test:** The last case of `test_common_name_does_not_replace_the_alternative_names`, which was expected to fail.
