# After a power loss during `add-mirror`, the start took the new mirror for a dropped one

Status: fixed
Scripts: none

- **Found by:** the unpatched `--mirrored` run of `scripts/check-planted-bugs`, in seed 3028. The seeds of CI miss it.
- **Symptom:** A mirror receives batches before the node lists it. The node loses a batch that it had not synced, and restarts with that mirror in `--mirror`. It waited for `drop-mirror --accept-split-brain-risk`, and then refused the mirror until it was emptied. Nothing was lost.
- **Cause:** A regression of [the check of dropped mirrors](dropped-mirror-has-later-records.md), which took any later record of an unlisted mirror for proof of a rollback. The Spin model has no unsynced batch, so its check for needless waits passed.
- **Fix:** The check applies only if the replies of all mirrors, listed or not, show that the directory is not the latest node's. One further batch of the node's own epoch does not show that. The start adopts it, as it does a member's.
- **Test:** `a_start_waits_for_an_unlisted_mirror_only_if_it_is_more_than_one_batch_ahead` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`. On real processes, with an image from before the batch instead of a power loss, the node waited in 2 of 2 runs before the fix and served in 2 of 2 after it.
