# An old decision log that has run with a slow clock splits a commit of a lost run

Status: fixed
Scripts: clients4/slow-clock-hides-lost-run

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The lost run used a node that the copy does not know, and died with a partly delivered commit. `xalog resolve` runs on the copy with a clock before that run's start, then with the right clock, then with every endpoint. All exit with 0, and the booking is split. 0.2.0 has it too.
- **Cause:** The slow run takes an epoch inside the [marked gap](old-log-releases-unmarked-epoch.md). The next run finds no mark after that epoch, and releases the lost run's commit.
- **Fix:** A log releases only the IDs of epochs that it has recorded, never a gap, and the marks are gone. A log of an earlier release counts only the epochs of its records too. Cost: each run leaves one released range on each store, and a start sends up to 1,000 releases to each. The two syncs before a run's first transaction are gone. If an earlier release has compacted the log, the runs before that count as lost: their unreleased outcomes stay, and an unmarked transaction of theirs that is still in doubt everywhere [needs an operator](upgraded-log-forgets-earlier-runs.md).
- **Bound:** One restart a second would reach a node's 250,000 ranges in three days. From 2,500 ranges on, the node therefore adds the gap before a released epoch if it has no branch or outcome in it, and has accepted no loss since the gap began. Beside a branch in doubt, "released" and "never voted" both mean rollback, so no decision changes. A node of 0.2.0 does not merge.
- **Options that lost:** Keeping every gap after a foreign one needs the marks, which had failed three times. Releasing the gaps beyond the last 1,000 runs is simpler, but a crash loop gets there in minutes. A conditional release would be carried out unconditionally by a node of 0.2.0.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, and `crates/xalog-engine/tests/engine/epoch_gaps.rs` for the bound.
