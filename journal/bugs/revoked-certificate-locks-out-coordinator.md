# A revoked certificate keeps its coordinator off the store

Status: fixed
Scripts: access/revoked-certificate-locks-out-coordinator

- **Found by:** a model tester, on real processes.
- **Symptom:** A revoked certificate opened a session with its coordinator's ID and the highest epoch. Recovery was then refused under the successor's certificate and under an operator's.
- **Cause:** A revoked owner may open a session, to finish its votes, and the highest epoch always won.
- **Fix:** A revoked subject's session fences only that subject's streams, and yields to any other caller's session, whatever the epochs. The current rules count, so that also ends a session from before the revocation.
- **Options that lost:** Refusing the session would keep a revoked coordinator from deciding its votes after a reconnection. Accepting it beside the successor's, as I first did, would leave two live sessions if the rules admit the certificate again.
- **Cost:** None.
- **Test:** `revoked_certificate_fences_only_its_own_sessions` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
