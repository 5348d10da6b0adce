# A copy that had lost both state files served alone

Status: fixed
Scripts: audit/member-without-both-replica-files

- **Found by:** a model, on real processes, when it aimed [an earlier script](member-without-replica-file-serves-alone.md) at both files.
- **Symptom:** A follower loses `log/replica` and `log/replica.copy`, and starts without `--peer`. It served old rows and acknowledged writes beside its group.
- **Cause:** Only those files recorded that the store is replicated, and their absence was taken for proof that it is not.
- **Fix:** A node that has a mirror sets the manifest's property `replicated`, after its state file is durable, and snapshots carry it to every copy. No store opens without its manifest. With the property and no state file, a start without addresses is refused; `accept-data-loss` removes the property.
- **Limit:** A copy of an earlier release has the property only after its first snapshot from an upgraded node.
- **Test:** `a_copy_that_has_lost_both_state_files_serves_alone_only_after_an_accepted_loss` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`.
