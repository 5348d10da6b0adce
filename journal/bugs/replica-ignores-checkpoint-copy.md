# A mirrored or restored node reads its whole log before it uses the copy of its checkpoint

Status: open
Scripts: core9/replica-ignores-checkpoint-copy

- **Found by:** a model tester, on real processes, in [the fix that added the copy](k40-damaged-checkpoint-replays-whole-log.md).
- **Symptom:** `index/checkpoint` is damaged and its copy is intact, in a directory that has a replica file. The start read 293 MiB instead of 6 MiB before it served. It can also meet an old damaged record that the checkpoint would have skipped, and a restored store then refuses to start. Nothing is lost.
- **Cause:** `open_log` in `xalog-mirror/src/replica.rs` runs before the engine's recovery. `StoreFiles::read_checkpoint` does not know the copy, so the log is replayed from its first head segment.
- **Fix:** None was tried, for lack of time. Left to try: read the copy there too.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, `a_mirrored_node_with_a_damaged_checkpoint_starts_from_its_copy`, expected to fail. It counts the reads of the start.
