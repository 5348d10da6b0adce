# The Python client refuses a node whose subject has an emailAddress in UTF8String

Status: fixed
Scripts: subjects/python-refuses-utf8-email-subject

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** Every connection to such a node failed with `unsupported or invalid name syntax`. Go's library can write that string type.
- **Cause:** The client added a name constraint to its authorities. Under any such constraint, BoringSSL accepts only an IA5String there.
- **Fix:** That change is undone, so [its bug](python-accepts-common-name.md) is open again.
- **Test:** `test_link_certificate_and_utf8_email_do_not_prevent_a_connection` in `clients/python/tests/test_tls.py`.
