# On a volume without a free inode, commits hang and a restart fails

Status: fixed
Scripts: storage/no-free-inode-hangs-decisions

- **Found by:** a model tester, on ext4.
- **Symptom:** another process took the last inodes. Commits stopped once the spare segments were used, and a restart could not create `manifest.tmp`.
- **Cause:** the reserve held bytes only.
- **Fix:** `reserve.inodes/` holds 64 empty files on a volume that limits its inodes. A creation that finds no free inode deletes one, and each removal or rename takes one back. Values are refused, with that cause, while one is missing. With half of them missing no spare segment is made, so the rest stay for checkpoints and cleaning. A threshold on the free inodes alone was rejected, because it sets nothing aside.
- **Test:** `crates/xalog/tests/scenarios/full_volume.rs`: `a_volume_without_a_free_inode_serves_restarts_and_decisions`.
