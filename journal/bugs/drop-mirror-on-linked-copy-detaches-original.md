# `drop-mirror` on a `cp -al` copy dropped the original's mirror, if `log/` was a link

Status: fixed
Scripts: operator11/drop-mirror-on-linked-copy-detaches-original

- **Found by:** a model tester, on real processes.
- **Symptom:** the command rewrote the original's `log/replica`. The original then served alone, and a later promotion of its mirror lost those commits.
- **Cause:** [the check of a link's owner](copy-shares-linked-directory.md) was missing in `drop-mirror --data-directory`, and also in `restore` and in the `backup` of one store.
- **Fix:** they check it too.
- **Test:** `crates/xalog/tests/scenarios/linked_directories.rs`, `offline_commands_on_a_copy_leave_the_target_of_its_link_unchanged`, and `end_to_end/fleet/cut.rs`, `a_fleet_restore_refuses_a_link_whose_target_belongs_to_another_directory`.
