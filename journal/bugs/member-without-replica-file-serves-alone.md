# The loss of `log/replica` made a member a single node, and stopped a mirror

Status: fixed
Scripts: groups/member-without-replica-file-serves-alone, mirrors/mirror-with-damaged-replica-file, core1/node-without-replica-file-serves-alone

- **Found by:** a model tester, on real processes.
- **Symptom:** without that file, a member or a mirrored node that was started without flags served alone, beside its group. A mirror whose file was damaged or missing did not start.
- **Cause:** one file held the only record that the store is replicated, and the only copy of the promise.
- **Fix:** `log/replica.copy` is written with it, before any reply. A read falls back on it, and each start restores whichever is bad or missing, also in a directory of an earlier release. The cost is one more sync for each change of the state, so for each vote. A property in the manifest would only have turned the first symptom into a refusal, and a mirror would still have lost its promise.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_missing_or_damaged_state_file_is_restored_from_its_copy`. The `--mirrored` simulation damages and deletes both files.
