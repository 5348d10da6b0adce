# An authority that is commented out in the CA file stays trusted

Status: fixed
Scripts: feeds/commented-authority-stays-trusted

- **Found by:** a model tester, on real processes. It was a regression of [joined-ca-file-drops-an-authority](joined-ca-file-drops-an-authority.md), and was never released.
- **Symptom:** With `#` before each line of an authority, a running node refused the file and kept trusting the authority, a restart failed, and Python dropped every later authority. With `#` before only the `BEGIN` line, Rust and Python trusted it without a warning.
- **Cause:** To separate joined files, they inserted a newline before every `-----BEGIN `, which removed the comment character. Rust also counted the markers in comments.
- **Fix:** One set of rules selects the sections in Rust, Java and Python, and the libraries parse only those. A marker counts at the start of a trimmed line, or directly after another marker. An `END` without its `BEGIN` is accepted only after a line that starts with punctuation and has that `BEGIN`. Any other unpaired marker refuses the file.
- **Options that lost:** Dropping only the lines that start with `#` misses `;` and `//`, which OpenSSL and 0.3.0 ignore too. Ignoring every unpaired `END` silently drops a certificate whose first line is damaged, or is joined to a commented `END`.
- **Cost:** A file with an unpaired `END`, which 0.3.0 ignored, is refused.
- **Test:** `commented_authority_is_not_trusted` in `crates/xalog/tests/end_to_end/tls/reload.rs` and `test_tls.py`, the tests in `crates/xalog-tls/src/pem_sections.rs`, and `everyAuthorityIsTrustedUnlessItIsCommentedOut` in `TlsTest`.
