# A TLS renewal with unchanged names is refused

Status: fixed
Scripts: operator4/tls-renewal-with-same-names-refused

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** With a name such as `*.xalog`, every reload failed, and the node was unreachable once the old certificate had expired.
- **Cause:** A regression: the new check demanded names for which no client accepted the previous certificate either.
- **Fix:** Only the names that the previous certificate verifies for must remain.
- **Test:** `crates/xalog/tests/end_to_end/tls/reload.rs`, `a_renewal_need_not_cover_a_name_that_no_client_accepted`.
