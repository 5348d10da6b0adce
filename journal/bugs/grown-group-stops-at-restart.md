# `add-member` grew a node that its new members could not connect to, and the group then stopped at a restart

Status: fixed
Scripts: nodes/grown-group-stops-at-restart

- **Found by:** a model tester, on real processes.
- **Symptom:** A node listened on its IP address, without `--advertise`, and its certificate had only its host name. `add-member` succeeded, and no leader was elected after a restart. 0.3.0 served, so such a group stopped at its upgrade.
- **Cause:** A vote needs the process that has answered at the candidate's address, and nobody could verify that address. `add-member` checked only the leader's connection.
- **Fix:** A new directory becomes a voter only once it reaches the leader, and `xalog members` names each voter that does not. For existing groups, a member also votes if no process has ever answered it at the candidate's address and the certificate there lacks that host, unless both are admitted. Such a vote counts only in the larger quorum of unadmitted voters, who claim the candidate.
- **Option that lost:** The same vote for every silent address. A copy could then win while the original is down or cut off.
- **Cost:** `add-member` now exits with 5 in this setup, and a new group does not serve. While an address is unverifiable, only claims exclude a copy of that member, and a process of 0.3.0 ignores them. No vote of 0.3.0 excluded it either.
- **Tests:** `a_group_restarts_although_the_certificate_of_one_voter_lacks_its_address` and `a_new_member_votes_only_once_it_reaches_the_leader` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
