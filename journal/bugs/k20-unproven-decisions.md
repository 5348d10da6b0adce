# `xalog transaction` and a fleet restore give decisions that are not proven

Status: open, in part
Scripts: none (K20)

- **Found by:** the developers, by reasoning.
- **Symptom:** (1) Different `--commit` flags on two stores split a transaction. (2) A presumed abort may contradict the manager's log or another database, and `--commit` may commit a transaction that had not voted on every store. (3) If one node's clock is ahead of another's by more than half of `--outcome-retention`, an expired commit looks like no branch.
- **Cause:** another manager's prepare does not name its participants, and its decision is outside the stores. Only wall clocks order a vote on one store and an expiry on another.
- **Attempts:** (1) A restored store now names its cut together with the decisions, and `xalog status --endpoints` refuses a mixture; see `fleet-restore-mixes-cuts.md`. (2) No fix is possible from the stores: "every branch voted and the manager logged a commit" and "it logged none" leave the same files. A restore's rollback is atomic across the listed stores, and within the loss that the operator accepts. (3) Not fixed. Comparing ages on each node's own clock would do for a live lookup, but a backup has no common time for its stores. An operator's decision can now be overridden, and a split is reported; see `restore-refuses-commit-override.md`.
- **Test:** `crates/xalog-coordinator/src/recovery/assessment.rs`, `expired_commit_is_doubted_although_the_clock_of_the_vote_is_ahead`, expected to fail.
