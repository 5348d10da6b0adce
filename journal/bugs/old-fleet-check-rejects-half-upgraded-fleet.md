# Format 3's fleet check calls a half-upgraded fleet split

Status: fixed
Scripts: upgrade/old-fleet-check-rejects-half-upgraded-fleet

- **Found by:** a model tester, on real processes.
- **Symptom:** If the fleet was ever restored, the old `status --endpoints` exits with 8 after the first store's upgrade, and advises another restore, which would discard every commit since the backup.
- **Cause:** 0.3.0 stopped sending `restored_cut`, whose absence means "never restored". The new command likewise skipped the old stores, which have no `timeline`, and exited with 0.
- **Fix:** Each command refuses the stores that it would misread, and exits with 6; see [the check of releases](../admin-releases.md).
- **Cost:** No command checks such a fleet as a whole until its last store is upgraded. Nodes of 0.3.0 still mislead the old one.
- **Test:** `end_to_end/fleet/timelines.rs`, `commands_of_format_3_cannot_decode_the_status_of_a_store_with_an_accepted_loss`.
