# `xalog transaction` advises a rollback beside a commit that format 3 has expired

Status: fixed
Scripts: upgrade/transaction-trusts-old-release

- **Found by:** a model tester, on real processes.
- **Symptom:** For stores of format 3, the new command prints `rollback (not proven)` although a sibling has committed.
- **Cause:** It reads an absent `retained_age_ms` as "nothing has expired". Those releases send only a horizon.
- **Fix:** Such a store counts as not having answered, so the decision is unknown and the status 6; see [the check of releases](../admin-releases.md). The same mistake existed for 0.3.0's absent `is_reused`, which the client now sets for each vote on such a node that expires outcomes.
- **Option that lost:** Deriving a retained age from the horizon would leave format 3's loss time read as a timeline ID.
- **Cost:** For such a vote on 0.3.0, no sibling's outcome proves the decision until the node is upgraded.
- **Test:** `crates/xalog-client/tests/admin.rs`, `every_call_refuses_a_node_before_release_0_3_0`. `scripts/check-upgrade` asks the real binaries. `a_vote_on_release_0_3_0_counts_as_reused_if_outcomes_expire` is in the same file.
