# A node starts on some file systems that can lose acknowledged commits

Status: open
Scripts: none (K21)

- **Found by:** reasoning about the supported file systems.
- **Symptom:** On tmpfs, ramfs, NFS or ext4 without a journal, a reboot, a lost write or a power loss can lose
  acknowledged commits. The node only logged a warning.
- **Cause:** The check at startup refused nothing.
- **Fix:** Partial. `serve` and `mirror` refuse a `log/` on tmpfs, ramfs or NFS without `--allow-unsafe-file-system`.
  Ext4 without a journal still gets only the warning: it is the only file system of the virtual machines on which the
  project is tested, so refusing it means passing the flag in every script and example first. A disk that ignores
  flushes cannot be detected, and damage can still match a CRC-32C by chance.
- **Test:** `xalog/tests/scenarios/volatile_volume.rs`, for tmpfs. NFS was not run.
  `a_node_refuses_ext4_without_a_journal` is expected to fail.
