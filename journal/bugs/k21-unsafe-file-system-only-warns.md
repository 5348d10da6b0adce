# A node starts on some file systems that can lose acknowledged commits

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: none (K21)

- **Found by:** reasoning about the supported file systems.
- **Symptom:** On tmpfs, ramfs, NFS or ext4 without a journal, a reboot, a lost write or a power loss can lose acknowledged commits. The node only logged a warning.
- **Measured:** 200 rows of 30 KB on ext4 without a journal, then a copy of the device without its unwritten cache, three times. Mounted unchecked, the store did not open (`Bad message`). `e2fsck -p`, which a boot runs, gave up. After `e2fsck -fy`, all 200 rows were there each time.
- **Cause:** The check at startup refused nothing.
- **Fix:** `serve` and `mirror` refuse a `log/` on tmpfs, ramfs or NFS without `--allow-unsafe-file-system`, and on ext4 without a journal if they listen beyond loopback.
- **What remains:** On loopback, that file system gets only the warning. This is a choice, and one condition in `is_refused`: the virtual machines on which the project is tested have no other, so a refusal stops the README's first example and every existing reproduction script there. A disk that ignores flushes cannot be detected, and damage can match a CRC-32C by chance.
- **Lost option, not built:** `syncfs` after each allocation and rename. Without a journal, the blocks of one rename still reach the disk in any order.
- **Test:** `xalog/tests/scenarios/volatile_volume.rs`. NFS was not run. `a_node_on_loopback_warns_of_ext4_without_a_journal` has the rest.
- **Why it is closed:** In a model reviewer's 40 power losses under load, `e2fsck -fy` brought back every acknowledged row each time. The supported file systems are now an assumption.
