# A vote of 0.3.0 loses its owner after `finalize-upgrade` and a failover

Status: fixed
Scripts: nodes/upgraded-vote-loses-owner

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** A coordinator's vote was in doubt during the upgrade, and the coordinator started another branch. After a change of leader, another application rolled the vote back.
- **Cause:** 0.3.0 logs no owner with a vote in a series, so the vote belongs to a claim that precedes it. The labels of format 5 replace each claim's row, and a restart took the newest row's position.
- **Fix:** A restart takes the oldest row's. While such a vote is in doubt, that row is never deleted, and before format 5, which keeps one row, the claim stays with its subject, as in 0.3.0.
- **Test:** `claim_covers_a_vote_without_an_owner_after_handovers_and_restarts` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
