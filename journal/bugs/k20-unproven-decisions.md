# `xalog transaction` and a fleet restore give decisions that are not proven

Status: open, in part
Scripts: none (K20)

- **Found by:** the developers, by reasoning.
- **Symptom:** (1) Different `--commit` flags on two stores split a transaction. (2) A presumed abort may contradict the manager's log or another database, and `--commit` may commit a transaction that had not voted on every store. (3) If one node's clock is ahead of another's by more than half of `--outcome-retention`, an expired commit looks like no branch.
- **Cause:** another manager's prepare does not name its participants, and its decision is outside the stores. Only wall clocks order a vote on one store and an expiry on another.
- **Attempts:** (1) A restored store now names its cut together with the decisions, and `xalog status --endpoints` refuses a mixture; see `fleet-restore-mixes-cuts.md`. (2) No fix is possible from the stores: "every branch voted and the manager logged a commit" and "it logged none" leave the same files. A restore's rollback is atomic across the listed stores, and within the loss that the operator accepts. Refusing every unproven rollback would be safe, but each restore of a loaded fleet would then need hundreds of flags that only repeat it, and the flags exist for an operator who knows better. (3) is fixed for an offset between the clocks: each response has the node's time, which a backup reads just before its cut, and a vote is also doubted if its age on its own clock exceeds the other store's horizon. A clock that was that far ahead at the vote and has been corrected since leaves the same record as a recent vote. Only doubting every store that has ever expired an outcome would cover that, with the cost above. No other fix is left to try for (2) or (3). An operator's decision can now be overridden, and a split is reported; see `restore-refuses-commit-override.md`.
- **Test:** `crates/xalog-coordinator/src/recovery/assessment.rs`, `expired_commit_is_doubted_although_the_clock_of_the_vote_is_ahead`, and `expired_commit_is_doubted_although_the_clock_of_the_vote_has_been_set_back_since`, which is expected to fail.
