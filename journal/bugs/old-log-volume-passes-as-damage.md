# A mirror whose `log/` alone was rolled back passed for damaged

Status: fixed
Scripts: mirrors/old-log-volume-passes-as-damage

- **Found by:** a model tester, on real processes.
- **Symptom:** an old `log/` beside a current `index/` does not open. A replaced node repaired that mirror and served again.
- **Cause:** damage was assumed to leave the promise intact, but nothing showed that the copy was damaged rather than old.
- **Fix:** a damaged copy scans its head segments for its last intact batch, and [must show](old-mirror-is-witness-after-restart.md) the last one that it confirmed. The node supplies the salt, so a lost identity is still repaired. The cost: an only mirror that has lost that very batch or its segment while it was stopped needs the operator.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `an_old_log_beside_a_current_index_is_no_witness` and `a_damaged_mirror_that_has_its_last_batch_is_a_witness`.
