# A server with an application's certificate receives the log and confirms commits

Status: fixed
Scripts: operator1/known-k53-application-certificate-confirms (K53)

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** At a mirror's or member's address, such a server was filled, counted, and alone confirmed acknowledged commits.
- **Cause:** A connecting node verified the chain and the name, but no role.
- **Fix:** A node requires `OU=xalog-peer` of every server that it replicates to or votes with. Cost: a mirror whose certificate lacks the role, which the manual always asked for, needs a new one before the node is upgraded.
- **Test:** `a_leader_refuses_a_follower_without_the_peer_role` in `end_to_end/tls/roles.rs`.
