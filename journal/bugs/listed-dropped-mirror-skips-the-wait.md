# A start adopted a dropped mirror's log if `--mirror` listed it

Status: fixed
Scripts: core15/listed-dropped-mirror-skips-the-wait

- **Found by:** a model tester, on real processes, in [the fix for a dropped mirror](dropped-mirror-has-later-records.md).
- **Symptom:** The node's disk is lost, and its mirror is rolled back to before the drop of a second one. A start with the flags from before that drop served without the later commits, and without a warning.
- **Cause:** A configured address was exempt from the wait, as a way to keep the records up to the drop. But an old unit file is no decision of the operator.
- **Fix:** The wait depends on the membership alone. `xalog accept-data-loss` on the dropped mirror keeps its records, and also records the loss.
- **Wrong guess:** that only a rollback can cause this wait. Spin found two other executions: the start knows only an outdated membership, or a split brain was accepted. In both, another node may have acknowledged the listed mirror's records, so the wait is right.
- **Test:** `a_start_on_a_rolled_back_mirror_waits_if_a_dropped_mirror_has_later_records` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, with both mirrors listed.
