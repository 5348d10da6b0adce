# `accept-data-loss` fails on a full volume, although the reserve is intact

Status: fixed
Scripts: operator15/accept-data-loss-ignores-reserve

- **Found by:** a model tester, in 3 of 3 runs. 0.2.0 has it too.
- **Symptom:** The stopped node's volume has no free block. The command exits with 1, `cannot write log/manifest.tmp: No space left on device`, beside a reserve of 16 MiB. A stale store serves no delete until its loss is accepted.
- **Cause:** `accept_data_loss` and `record_restore` used the reserve for the replica file at most, and not for the manifest.
- **Fix:** Both open the directory through `use_reserve`. The next start refills the reserve.
- **Test:** `a_loss_is_accepted_on_a_full_volume_that_has_its_reserve` in `crates/xalog-backup/src/backup/tests.rs`.
