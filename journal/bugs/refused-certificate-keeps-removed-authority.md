# While its own certificate is refused, a process keeps trusting a removed authority

Status: fixed
Scripts: access/refused-certificate-keeps-removed-authority

- **Found by:** a model tester, on real processes.
- **Symptom:** A node held back a renewal that lacked `OU=xalog-peer`. An operator then removed a compromised authority from the CA file. Its certificates still connected, and the log had no line about it. The Java and Python clients did the same while their key file was missing.
- **Cause:** The three files were accepted or refused together.
- **Fix:** If the certificate or the key is unusable, the CA file is loaded with the previous pair, in Rust, Java and Python. A node logs that, and reports an unusable CA file beside the certificate's reason.
- **Cost:** A rotation that replaces the CA file and the certificate before the key applies the new authorities a second earlier, as it already did if the CA file came first.
- **Test:** `authority_is_removed_while_a_renewal_is_refused_or_the_key_is_missing` in `crates/xalog/tests/end_to_end/tls/reload.rs`, `test_removed_authority_is_refused_while_the_clients_own_key_is_unusable` in `test_tls.py`, and its counterpart in `TlsTest`.
