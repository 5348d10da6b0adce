# A new certificate leaves a half-committed booking in doubt

Status: fixed
Scripts: owners/renamed-application-leaves-commit-in-doubt

- **Found by:** a model tester, on real processes.
- **Symptom:** Two stores had their own rules. While one was down, the application got a new name and a new subject, which used the coordinator's series on the other. No resolver could then count the earlier commit, and `xalog transaction` found no decision.
- **Cause:** An outcome's owner was its series' current claimant. The vote on the other store had a subject, a name and a `write` list that the local rules did not know. It came with [owners](../branch-owners.md).
- **Fix:** From format 5 on, a claim keeps the rows of its last 16 former claimants. A resolver's vote matches one that has its subject or its name. `GetTransaction` lists them.
- **Options that lost:** The claimant at the time of the outcome: the successor often commits its predecessor's vote.
- **Cost:** Up to 16 more rows for each series. An earlier claimant's booking waits for an operator.
- **Test:** `votes_of_a_former_claimant_are_resolved_after_its_labels_have_become_unknown` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
