# A reload accepts a certificate that has lost its peer role or a name

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead.
- **Symptom:** After such a renewal the members of a group refused each other's new connections, and it had no leader.
- **Cause:** The check of a replacement covered only its validity and its authority.
- **Fix:** A reload also refuses a certificate without the previous one's `OU=xalog-peer`, or that does not cover all of its DNS names and IP addresses. The removal of `OU=xalog-operator` still applies at once, since it stops no store. Cost: removing a name or the peer role needs a restart.
- **Test:** `end_to_end/tls/reload.rs`, `a_renewal_without_the_peer_role_or_an_earlier_name_does_not_replace_a_working_certificate`.
