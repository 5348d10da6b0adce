# The Java and Python clients silently drop some authorities of a CA file

Status: fixed
Scripts: none (a tester's lead)

- **Found by:** a model tester, who compared 15 forms of a CA file in each client.
- **Symptom:** Java ignored an indented section or one appended in UTF-16, and refused a joined file. Python accepted a file with a truncated section, and dropped that and every later authority.
- **Cause:** Java passed the file unchanged to the JDK. gRPC stops at the first certificate that it cannot parse, and reports that only if it has no other.
- **Fix:** Both select the sections by the [rules of the Rust code](commented-authority-stays-trusted.md), for the certificate and the key too. Python parses each certificate with the module `ssl`, and logs a warning if a changed CA file is refused.
- **Options that lost:** Checking only the markers and the Base64 accepts a certificate that lacks a line.
- **Cost:** A client no longer starts with a damaged section, or a `TRUSTED CERTIFICATE`. Java still reads DER and PKCS #7, which the others never did.
- **Test:** `test_ca_file_with_an_unreadable_certificate_is_refused` in `test_tls.py`; `caFileWithAnUnreadableCertificateIsRefused` and `everyAuthorityIsTrustedUnlessItIsCommentedOut` in `TlsTest`.
