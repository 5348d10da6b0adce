# A node's disk from before its first mirror serves alone, unless `--mirror` is passed

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors/old-disk-from-before-add-mirror-serves-alone

- **Found by:** a model tester, on real processes.
- **Symptom:** a mirror is added with `add-mirror` only, and the node's volume is later reverted to a time before that. The node serves old rows and acknowledges writes alone.
- **Cause:** that disk has no record of the mirror. The manual also said that `--mirror` may be left out.
- **Tried:** the script's `--readded` case is fixed: a start without mirrors asks its former ones for up to 1 s, and exits if one has been added again and continues its log (`mirror_evidence.rs`, `a_disk_from_before_a_mirror_was_added_again_does_not_serve_alone`). That check ignored a mirror that was damaged, or had been dropped again, and no longer does (`mirror_witness.rs`, `a_former_mirror_shows_an_old_disk_although_it_is_damaged_or_dropped_again`). It compares no IDs on purpose: the mirror may have been emptied, and the shared history identifies the store. The manual now says to list every mirror in `--mirror`, with which the node catches up.
- **Test:** In `crates/xalog/tests/replication/`, `a_conversion_waits_for_every_copy` and `a_disk_from_the_time_as_a_single_node_waits_for_its_peers`. Both rely on `--peer`, which the manual requires of every member; the proof below still holds without it.

## Why the node cannot tell

The node N runs without mirrors at time t.

- **A.** N is killed at t, and restarts.
- **B.** The operator adds M, and N commits. N restarts on an image of time t, while M is down or slower than the first client.

N's disk, flags and messages are equal in both, and it must serve in A. So a mirror that called its node would be too late. Only something outside the disk can help. `add-mirror` could refuse a mirror that the node's flags lack, but then no mirror could be added without a restart, and a restored machine image has the old flags anyway. No fix is left to try.
