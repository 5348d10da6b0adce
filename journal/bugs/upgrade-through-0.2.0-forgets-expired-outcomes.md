# After an upgrade through 0.2.0, a commit that expired under 0.1.0 looks like no branch

Status: fixed
Scripts: operator7/upgrade-through-0.2.0-forgets-expired-outcomes

- **Found by:** a model tester, on real processes.
- **Symptom:** A fleet restore rolled back a branch that had stayed in doubt across both upgrades, although its sibling had committed.
- **Cause:** [The first fix](upgrade-forgets-expired-outcomes.md) took the properties of 0.2.0 for a complete horizon, but 0.2.0 computes them from its own retention period alone.
- **Fix:** On a store of an earlier release, a lookup doubts everything before the timestamp offset of the retention clock, which is no earlier than the first start of 0.2.0. Without a saved clock it uses the time of this start. A store that 0.2.0 has created has almost no transactions from before that time. Using the time of the upgrade for every store lost, because it would make all of their older transactions unknown.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `lookup_doubts_missing_outcomes_of_version_1_after_an_upgrade_through_version_2`.
