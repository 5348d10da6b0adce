# Another application's vote makes recovery release a commit whose sibling is in doubt

Status: fixed
Scripts: owners/foreign-participants-release-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** Billing's booking was committed on one store and in doubt on another. Inventory voted under its XID on two others. `xalog resolve` released billing's commit, and a watcher then rolled the sibling back.
- **Cause:** The table has one entry for each XID, with the participants of the first vote that a scan lists. Later votes were merged into it, and their contexts ignored.
- **Fix:** A vote with another owner or context than its entry is resolved separately, with its own participants. No store releases the XID until that has ended.
- **Options that lost:** Adopting the second vote once the entry is finished: a foreign context with an unknown store never finishes. Comparing owners in the coordinator: only a node knows which subjects form an application.
- **Cost:** If stores label one application differently, recovery resolves each of its transactions once for each label.
- **Test:** `own_vote_is_resolved_by_its_own_participants_beside_a_foreign_one` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/recovery.rs`.
