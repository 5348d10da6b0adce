# Damage that reached the end of the log silently shortened the history

Status: fixed
Scripts: storage/tail-damage-after-clean-stop

- **Found by:** a model tester, on real processes.
- **Symptom:** After a clean stop, the last 64 KiB of the log read as zeros. The node served without 12 commits and a
  prepared branch, and `verify` exited with 0.
- **Cause:** The only proof of the last batches was the marker in the next block. The synced position in the manifest
  advanced only when something else wrote that file.
- **Fix:** A task of the log writes the manifest every 500 ms if the position has advanced, and once more at a clean
  stop. Cost: up to four more syncs a second, off the request path. A full volume skips the write.
- **Test:** `xalog-log/tests/log/recovery.rs`: `damage_that_takes_the_last_batches_with_their_marker_is_corruption`.
