# `xalog transaction` and a fleet restore give decisions that are not proven

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: none (K20)

- **Found by:** the developers, by reasoning.
- **Symptom:** (1) Different `--commit` flags on two stores split a transaction. (2) A presumed abort may contradict the manager's log or another database, and `--commit` may commit a transaction that had not voted on every store. (3) If one node's clock is ahead of another's by more than half of `--outcome-retention`, an expired commit looks like no branch.
- **Cause:** another manager's prepare does not name its participants, and its decision is outside the stores. Only wall clocks order a vote on one store and an expiry on another.
- **Attempts:** (1) A restored store now names its cut together with the decisions, and `xalog status --endpoints` refuses a mixture; see `fleet-restore-mixes-cuts.md`. (2) No fix is possible from the stores: "every branch voted and the manager logged a commit" and "it logged none" leave the same files. A restore's rollback is atomic across the listed stores, and within the loss that the operator accepts. Refusing every unproven rollback would be safe, but each restore of a loaded fleet would then need hundreds of flags that only repeat it, and the flags exist for an operator who knows better. (3) was first fixed for an offset between the clocks: each response has the node's time, which a backup reads just before its cut, and a vote is also doubted if its age on its own clock exceeds the other store's horizon. A clock that was that far ahead at the vote and has been corrected since leaves the same record as a recent vote. Only doubting every store that has ever expired an outcome would cover that, with the cost above. That was a wrong guess; see the fix. An operator's decision can now be overridden, and a split is reported; see `restore-refuses-commit-override.md`.
- **Fix of (3):** No wall clock can remove a doubt. A node reports the monotonic age of each vote since its start, and the monotonic age below which it has every outcome: half of its retention, and at most its running time, because an earlier start may have had a shorter one. A vote's age by the wall clock counts if it is greater, as after a suspension. A commit follows every vote, so the youngest vote counts. A fleet backup asks the running nodes for these ages before its cut. Cost: with `--outcome-retention`, a store without a branch is doubted once it, or every store with a vote, has restarted or failed over since the votes. Without that flag nothing changes.
- **What remains:** (2), which is inherent in a restore. `xalog transaction` marks such a decision as not proven.
- **Test:** `crates/xalog-coordinator/src/recovery/assessment.rs`, `missing_outcome_is_doubted_unless_a_monotonic_age_excludes_its_expiry`; on real processes, `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `missing_outcome_is_doubted_once_either_node_has_restarted_since_the_vote`.
