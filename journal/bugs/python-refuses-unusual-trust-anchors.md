# The Python client refuses four kinds of trust anchor without naming the cause

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. It was a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** 0.3.0's Python client and the Rust client accept a root with `CA:FALSE`, a trusted intermediate without `basicConstraints`, and a root without them that allows only `clientAuth` or has an unknown critical extension. Python failed with texts such as "invalid CA certificate", which name neither the anchor nor what it needs.
- **Cause:** OpenSSL applies an issuer's requirements to the trust anchor too, and `ssl` has no flag against that.
- **Fix:** They stay refused, before any request is sent. The error names the requirement and `tls.ca`, and the changelog has the upgrade step.
- **Option that lost, not built:** Removing these extensions from a copy of the anchor. That would ignore restrictions that the authority has stated, and [an earlier rewriting](python-refuses-rollover-authority.md) refused valid deployments.
- **Cost:** Such an authority must be reissued before Python clients are upgraded. With the same key and subject, the nodes' certificates stay valid.
- **Test:** `test_refusal_names_the_requirement_and_a_reissued_anchor_works` has the four cases, which failed without the fix, and runs the upgrade step.
