# A mirrored or restored node read its whole log before it used the copy of its checkpoint

Status: fixed
Scripts: core9/replica-ignores-checkpoint-copy

- **Found by:** a model tester, on real processes, in [the fix that added the copy](k40-damaged-checkpoint-replays-whole-log.md).
- **Symptom:** `index/checkpoint` is damaged and its copy is intact, in a directory that has a replica file. The start read 293 MiB instead of 6 MiB before it served. It can also meet an old damaged record that the checkpoint would have skipped, and a restored store then refuses to start. Nothing is lost.
- **Cause:** `open_log` in `xalog-mirror/src/replica.rs` runs before the engine's recovery. `StoreFiles::read_checkpoint` does not know the copy, so the log is replayed from its first head segment.
- **Fix:** `StoreFiles::read_checkpoint` falls back to the copy, and changes no file. The script's start reads 5 MiB either way.
- **The same mistake:** the engine refused to start after `EIO` from the checkpoint, although the copy was intact. It now checks the copy, and only then renames it. Renaming first, as it did for a damaged checkpoint, would let a damaged copy replace a file that was unreadable for a moment.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_leader_with_a_damaged_checkpoint_starts_from_its_copy`, which counts the reads of the start. `crates/xalog-engine/tests/engine/checkpoint_copy.rs`, `a_start_with_an_unreadable_checkpoint_uses_the_copy` and `a_damaged_copy_does_not_replace_an_unreadable_checkpoint`.
