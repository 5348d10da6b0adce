# A subject with a TeletexString or BMPString skips its access rule, and gets a wider one

Status: fixed
Scripts: contracts/teletex-subject-skips-its-rule

- **Found by:** a model tester, on real processes.
- **Symptom:** `{ CN = "report_job" }` might only read, and the later `{ OU = "billing" }` might write. With OpenSSL's `string_mask = nombstr` or `pkix`, the certificate of `/OU=billing/CN=report_job` overwrote billing's rows.
- **Cause:** x509-parser's `as_str` decodes four of X.509's string types. The node dropped every other attribute, and matched the rest of the subject.
- **Fix:** The node decodes the other types with the same library, for roles too. If an attribute that rules can name is still undecodable, the subject matches no rule, and the refusal says why.
- **Options that lost:** Refusing the handshake would also break such certificates on nodes without rules. Reading a TeletexString beyond ASCII as Latin-1, as OpenSSL does, misreads issuers that put T.61 or UTF-8 there, and the misread subject would skip its rule again.
- **Cost:** Under rules, a certificate with such an attribute must be reissued. `OU=xalog-operator` and `OU=xalog-peer` now grant their role in every string type.
- **Test:** `subject_matches_its_own_rule_in_every_string_type` in `crates/xalog/tests/end_to_end/tls/access_rules.rs`, and the unit tests of `caller.rs` and `subject.rs`.
