# Without mirrors, a damaged last batch can be cut off as a torn tail

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: storage8/tail-damage-ignores-later-copies (K2)

- **Found by:** reasoning about the format.
- **Symptom:** The very last batch is damaged on the device, after a crash that came before its marker (100 to 200 ms).
  The node warns, saves the bytes and serves without those acknowledged records.
- **Cause:** Nothing had recorded the sync of that batch, so it equals a write that the crash tore.
- **First fix:** An unsynced stamp in the next block, which covers a crash of the process. It left a power loss, damage
  that takes the stamp too, and a batch that ends its segment.
- **Wrong guess:** We then argued that only a second sync can tell damage from a torn write, and rejected that for its
  latency. But recovery need not tell them apart if it can complete the batch, which is right in both cases.
- **Fix:** The batch's one sync also covers a copy at the far end of its segment, from which recovery restores it; see
  `batch/copy.rs`. Copies alternate between two positions, so that a torn write spares the previous one. A batch above
  1 MiB, or one without room for a copy, is recorded in the manifest before any reply, which turns damage into a refusal.
  The coordinator's decision log gets the same, and so does a node that has just dropped its last mirror, which had no stamp.
  On real processes, with the last batch and the next 64 KiB zeroed after
  a kill, 9 of 10 commits were lost before, and none after.
- **A gap in that fix:** A model tester zeroed a range that also took the batch or marker before. Recovery looked only
  for a copy of the first missing batch, cut the log, and [later adopted a stale copy](stale-copy-is-restored.md). Now the
  copy of any later batch proves the sync, and the start is refused.
- **Cost:** Without mirrors, each batch is written twice, and a segment takes about three more writes of the manifest.
  `xalog bench` on two nodes, three alternating runs of 4 s, on a 32-core VM with a load average of 100 and syncs of
  about 0.8 ms. That ranks the options at one booking in flight, and is noise at 256:

  | | p50 in ms, 1 in flight | Bookings/s, 256 in flight | Bytes written for a booking, 256 in flight |
  |---|---|---|---|
  | Stamp only | 2.7, 2.3, 1.9 | 13,394, 10,580, 9,510 | 3,464 to 3,689 |
  | **Copy** | 2.5, 2.3, 2.8 | 19,862, 9,503, 6,203 | 4,546 to 4,782 |
  | Second sync of the stamp | 3.6, 3.4, 3.1 | 13,771, 6,989, 6,271 | 3,364 to 3,632 |

  The second sync lost: it is slower, restores nothing, and one bad range takes both the batch and its stamp.
- **Why no fix is left to try:** In one execution the power fails before a batch's sync returns, and tears the batch and
  its copy. In the other it fails after the reply, and damage changes the same sectors to the same bytes. The first must
  start without an operator, so the second does too. A third copy or a second sync only adds a place that the damage
  must hit. A mirror keeps the batch on another device.
- **Test:** `xalog-log/tests/log/recovery.rs`: `the_very_last_batch_is_restored_from_its_copy_after_a_power_loss`,
  `erasing_the_last_acknowledged_batches_never_shortens_the_log_silently`, and
  `a_last_batch_without_an_intact_copy_is_corruption`.
- **Since then:** [a second sync in another file](zeroed-tail-loses-commits.md) makes the remaining loss a refusal.
