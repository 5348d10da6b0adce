# A restart with a damaged checkpoint read the whole log

Status: fixed
Scripts: none (K40)

- **Found by:** a model developer, who recorded it as a limit of [the index repair](../index-repair.md).
- **Symptom:** `index/checkpoint` is missing or damaged at a start. The node served nothing, not even `Recover`, until it had read the whole log. The brief says that a restart finds its prepared branches without that. Nothing was lost.
- **Cause:** the checkpoint was the only list of the tables and of the branches in doubt.
- **Fix:** each checkpoint is also written as `checkpoint.copy`, which a start renames into place and checks like any checkpoint. The next checkpoint deletes it first, so the peak of disk space is unchanged. So do a rebuild and the installation of a snapshot: after a failover, an old copy would name sealed segments that have other contents. Cost: each checkpoint file is written twice, and deleting only `index/checkpoint` no longer forces a rebuild.
- **Limits:** the loss of `index/` leaves only the log, so it still needs a rebuild. A nearly full volume, a mirror and a follower have no copy. A mirrored or restored node at first [read its log before it used the copy](replica-ignores-checkpoint-copy.md). Parity within the file lost: it covers neither a missing file nor one that is overwritten whole.
- **Test:** `crates/xalog-engine/tests/engine/checkpoint_copy.rs`, and `an_installation_removes_the_copy_of_the_previous_checkpoint` in `xalog-mirror/src/staging.rs`.
