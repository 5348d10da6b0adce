# A node on loopback only warns of ext4 without a journal

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Unsafe file systems. On loopback, ext4 without a journal gets only a warning, because the test machines have no other; after a power loss it needs `e2fsck -fy`. NFS with `--allow-unsafe-file-system` can take a lost write for a full volume. [journal/bugs/k21-unsafe-file-system-only-warns.md](../../journal/bugs/k21-unsafe-file-system-only-warns.md), crates/xalog/src/file_system_check.rs.

Observed for ext4, with no row lost in 40 power losses. `a_node_on_loopback_warns_of_ext4_without_a_journal` asserts it. Operator: yes. A choice, with no proof. Untried: refuse it; `syncfs` after each rename.
