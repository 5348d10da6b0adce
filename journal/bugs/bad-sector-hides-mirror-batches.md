# A bad sector in a mirror's unused space hid its intact batches

Status: fixed
Scripts: core11/bad-sector-hides-mirror-batches

- **Found by:** a model tester, on real processes.
- **Symptom:** the only mirror restarts with an unreadable block less than 1 MiB after its last batch, and the store waits for an operator. If the node's disk was rolled back too, it served, and 20 acknowledged commits were lost.
- **Cause:** the search for a damaged copy's last intact batch skipped every batch whose read-ahead reached that block.
- **Fix:** a read [fails only for the bytes that it needs](bad-sector-is-never-repaired.md). A bad sector in the last batch itself [still needs an operator](k37-damaged-last-batch-needs-operator.md).
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_store_recovers_from_a_bad_sector_in_any_block`.
