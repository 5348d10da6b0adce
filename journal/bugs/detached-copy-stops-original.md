# Starting a detached copy of a node stopped the original

Status: fixed
Scripts: core1/detached-copy-stops-original

- **Found by:** a model tester, on real processes.
- **Symptom:** the copy told a former mirror of its drop, with a later epoch, although the original had added it again. The original exited, and refused to restart.
- **Cause:** a mirror was told if its membership was older than the sender's, and a copy's new epoch outranks everything.
- **Fix:** each former member has the version that removed it, and is told only while its own is older than that. A detached copy tells nobody.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_copy_does_not_fence_a_mirror_that_the_original_has_added_again`.
