# A certificate that is not valid yet replaces a working one

Status: fixed
Scripts: contracts/tls-reload-accepts-unusable-certificate

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** Every new connection failed, and no metric showed why.
- **Cause:** The reload only parsed the files and matched the key.
- **Fix:** A changed certificate must be valid now, and trusted by the CA file if the previous one was. Otherwise the reload fails, and is tried again every second. A change of the CA file alone is always loaded, so that an authority can be removed.
- **Test:** `a_certificate_that_clients_would_reject_does_not_replace_a_working_one` in `end_to_end/tls/reload.rs`.
