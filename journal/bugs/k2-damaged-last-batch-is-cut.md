# Without mirrors, a damaged last batch can be cut off as a torn tail

Status: open
Scripts: none (K2)

- **Found by:** reasoning about the format.
- **Symptom:** The very last batch is damaged on the device, after a crash that came before its marker (100 to 200 ms).
  The node warns, saves the bytes and serves without those acknowledged records.
- **Cause:** Nothing had recorded the sync of that batch, so it equals a write that the crash tore.
- **Fix:** Partial. The writer puts an unsynced stamp into the next block before any reply, so after a crash of the
  process the damage is reported as corruption. It stays open for a power loss, for damage that takes the stamp too, and
  for a batch that ends its segment. Closing the first case needs a second sync before every reply, because the two
  executions leave equal bytes otherwise. On a busy virtual disk, the median of 900 interleaved 4 KiB writes with a sync
  was 695 µs alone, 744 µs with the stamp, and 1,686 µs with a second sync; the call that writes the stamp took 14 µs.
  The second sync lost: it doubles the latency of every commit, and turns the loss into a refusal to start without
  restoring anything. A mirror does restore the batch.
- **Test:** `xalog-log/tests/log/recovery.rs`: `damage_to_the_very_last_batch_is_corruption_after_a_process_crash`, and
  the expected failure `damage_to_the_very_last_batch_is_corruption_after_a_power_loss`.
