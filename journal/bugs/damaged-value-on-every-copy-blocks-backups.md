# A value that is damaged on every copy blocks backups

Status: fixed
Scripts: operator14/damaged-value-on-every-copy-blocks-backups

- **Found by:** a model tester, on real processes.
- **Symptom:** After the key is overwritten, `clean --segment` fails and `backup` still exits with 8. 0.2.0 behaves alike.
- **Cause:** The cleaner left a damaged batch to a repair while the store had a mirror, even if none could supply it.
- **Fix:** The cleaner needs no repair if the damaged values explain the whole mismatch of the batch's checksum. That proves every record and every other value. A damaged live value still fails the pass and starts a repair. With one flipped bit on each copy, the runbook's procedure then worked on real processes, for a mirror and for a group.
- **Second fix:** Damage that takes a value's checksum and bytes of a value, as a sector across two values does, leaves the batch's checksum unexplained. The cleaner applies the weaker checks of a single node to such a batch once it is [lost](../damage-by-batch.md#lost-batches).
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_dead_value_that_is_damaged_on_every_copy_is_cleaned`, `the_cleaner_repairs_a_damaged_live_value_from_a_follower`, and `a_dead_value_that_is_damaged_together_with_its_checksum_on_every_copy_is_cleaned`.
