# A single voter loses up to 500 ms of commits if a crash is followed by damage to its last batches

Status: fixed
Scripts: none

- **Found by:** a model that checked `salvage` on real processes, in 3 of 3,153 damaged stores.
- **Symptom:** A single voter crashed, and damage then took its last batches and their copies. It served without up to 500 ms of acknowledged commits. If they were zeroed, nothing was reported, and `salvage` called the replaced rows current.
- **Cause:** Every recent proof of a sync was in the same segment.
- **Fix:** `log/synced` [records each such batch](../synced-position.md) before any reply. A log that ends earlier does not start, `verify` exits with 8, and `salvage` calls no row current. The damaged records themselves had no other copy, and stay lost.
- **Wrong guess:** [That no fix was left](k2-damaged-last-batch-is-cut.md), because a second sync only adds a location that the damage must hit. That location is in another file, so no damage to one file reaches both.
- **Cost:** A second sync for each batch of a log without followers.
- **Test:** In `xalog-log/tests/log/recovery.rs`, `zeroing_the_end_of_the_log_with_its_copies_is_corruption_after_any_crash`; on real processes, `zeroed_end_of_the_log_is_found_after_a_kill`.
- **Changed tests:** `a_last_batch_without_an_intact_copy_is_cut_off_and_saved` asserted the loss. It now expects a refusal, and a new test has its assertions for a batch without a reply. `a_copy_from_a_discarded_history_is_not_adopted` deletes the new file to get its discarded history, and `any_missing_file_is_corruption` exempts it. The planted bugs `synced-position-not-recorded` and `read-error-ends-log` also ignore it, since it would hide them.
