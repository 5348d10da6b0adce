# The cleaner gave a damaged value a valid batch checksum, and a backup then replaced its intact copy

Status: fixed
Scripts: known/known-k23-damaged-value-replaces-good-backup (K23)

- **Found by:** a model tester, on real processes.
- **Symptom:** One bit of a live value flipped on a node without mirrors. After cleaning, the scrub found nothing, and
  `backup` exited with 0 and deleted the only intact copy.
- **Cause:** The cleaner checked batch checksums only with mirrors, whereas the scrub and backups check nothing else.
- **Fix:** The cleaner checks every batch. If one fails, it verifies each value that would survive, and leaves the
  segment while one is damaged, so a backup keeps its intact copy. It tries again after `clean --segment`, a
  repair or a scrub. Cost: that segment and the tombstones that it pins stay until the key is overwritten; in a model tester's queue workload the log grew to 117 MiB instead of 34, and kept growing. Values that
  an earlier release has already moved are still found only by a read or by `verify`.
- **Test:** `xalog-engine/tests/engine/misplaced_blocks.rs`:
  `the_cleaner_leaves_a_segment_until_its_damaged_value_is_dead`.
