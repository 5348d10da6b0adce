# The Python client refuses a root of version 3 without `basicConstraints`, which 0.3.0 accepts

Status: open
Rank: 4
Scripts: markers/python-refuses-root-without-constraints

- **Found by:** a model tester, on real processes. It is a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** Every connection fails with "invalid CA certificate". `openssl x509 -req -key` writes such a root since OpenSSL 3.2.
- **Cause:** OpenSSL checks the CA flag of a trust anchor, and BoringSSL and rustls do not. Python's `ssl` has no flag against that.
- **Left to try:** Add the extension to the client's copy of the root, whose signature nobody verifies. An earlier rewriting of authorities [refused valid deployments](python-refuses-rollover-authority.md). The check stays, because the hole that it closes is worse, and the changelog has the upgrade step.
- **Test:** The last case of `test_common_name_does_not_replace_the_alternative_names` is expected to fail.
