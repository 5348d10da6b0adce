# A fleet backup takes an expired commit for a missing branch after an upgrade with a slow clock

Status: fixed
Scripts: backup/fleet-backup-trusts-slow-upgrade-clock

- **Found by:** a model, by reading [the fix for a running node](slow-clock-at-upgrade-proves-rollback.md).
- **Symptom:** 0.1.0 has expired the commit of a branch whose sibling is still in doubt, and the store's first start after the upgrade has a slow clock. A fleet backup records a presumed abort, so `restore` rolls the sibling back without asking.
- **Cause:** The backup assesses each transaction from the copied files, whose horizon is the recorded time of the upgrade. No other command uses that offline lookup.
- **Fix:** It takes the later of that horizon and the one that the running node reports before the cut, which its running time bounds. Cost: `restore` asks the operator about the votes that `xalog transaction` also leaves undecided.
- **Test:** `restore_asks_the_operator_about_a_vote_from_before_an_upgrade_with_a_slow_clock` in `crates/xalog/tests/end_to_end/fleet/backup.rs`.
