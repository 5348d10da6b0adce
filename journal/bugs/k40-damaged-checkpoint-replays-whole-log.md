# A restart with a damaged checkpoint reads the whole log

Status: open
Scripts: none (K40)

- **Found by:** a model developer, who recorded it as a limit of [the index repair](../index-repair.md).
- **Symptom:** `index/checkpoint` is missing or damaged at a start. The node serves nothing, not even `Recover`, until it has read the whole log, and another restart begins that again. The brief says that a restart finds its prepared branches without that. Nothing is lost.
- **Cause:** the checkpoint is the only list of the tables and of the branches in doubt, and a rebuild saves no progress.
- **Tried:** no code. The scrub replaces a damaged checkpoint while the node runs, which leaves damage since its last pass. A second copy of the file would cover one damaged file, but not a lost `index/`.
- **Test:** `crates/xalog-engine/tests/engine/index_open_bugs.rs`, `a_restart_with_a_damaged_checkpoint_finds_prepared_branches_without_a_rebuild`, which is expected to fail.
