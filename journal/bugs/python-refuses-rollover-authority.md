# The Python client cannot connect if its CA file has a key rollover's link certificate

Status: fixed
Scripts: subjects/python-refuses-rollover-authority

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** With an authority's old root, new root and link certificate in the CA file, every connection failed with `BAD_SIGNATURE`.
- **Cause:** The client added a name constraint to each authority that seemed to end a chain, which invalidates its signature. A link certificate has equal names, but ends none.
- **Fix:** That change is undone, so [its bug](python-accepts-common-name.md) is open again.
- **Test:** `test_link_certificate_and_utf8_email_do_not_prevent_a_connection` in `clients/python/tests/test_tls.py`.
