# A node on loopback only warns of ext4 without a journal

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** On loopback, ext4 without a journal gets only a warning. After a power loss it needs `e2fsck -fy`, which brought back every row in [40 of 40 runs](k21-unsafe-file-system-only-warns.md). NFS can take a lost write for a full volume, but needs `--allow-unsafe-file-system`.
- **Why it stays:** This is a choice, with no proof. The refusal is one condition in `is_refused`. The machines that develop and test the project have only that file system, so it would stop the README's first command there, and every script that starts a node as the manual says. Adding the flag to that command lost: users would copy it, and it also turns off the refusal of tmpfs and NFS.
- **Option that lost, not built:** `syncfs` after each creation and rename. Without a journal, a power loss during one of them still leaves the bitmaps, the inode and the directory in any combination.
- **Test:** The expected failure `a_server_on_loopback_refuses_ext4_without_a_journal` in `xalog/tests/scenarios/volatile_volume.rs`.
