# A node whose directory is swapped before it stops overwrites the new directory's manifest

Status: fixed
Scripts: runbooks/running-node-overwrites-swapped-directory, witnesses/swapped-log-or-index-is-overwritten, outages/deleted-index-stops-follower, outages/deleted-temporary-directory-stops-node

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** An operator swapped a reverted directory for the current one, and then restarted the node. In half of ten runs it silently served 117 of 300 rows and deleted four segments of the only current copy. In the others it did not start.
- **Cause:** The lock belongs to the directory's inode, but every file is named by its path. So the old process wrote its manifest into the new directory.
- **Fix:** A node and a Rust coordinator record the inode of each directory that they lock or list, and compare it before they open, list or change a path in it. After a swap that fails with "was moved or replaced while in use", and a failed write stops the node. The script kept all 300 rows in six of six attempts.
- **First version:** It checked only while a lock was held. A second model tester swapped the links `log/` and `index/` instead. A follower took the error for damage, dropped its lock, and let the leader repair the other log, which lost ten acknowledged rows; `index/` has no lock at all. So the failure is permanent now, and both of those scripts pass.
- **Second version:** It also took a missing directory for a swap. A third tester deleted `index/` on a follower, and the empty `index/rebuild/` on a single node, and both exited instead of creating them again. Now only a locked directory must exist, and one that the process creates again is its own. Both scripts pass.
- **Options that lost:** `openat` on the locked descriptor has no gap between the check and the call, but changes every path of the file system's interface, and lets the node go on unnoticed in the moved directory. In the gap of microseconds, a replaced manifest is still safe, because its rename finds no temporary file. A working directory would make every message's path relative.
- **Cost:** Two or three `stat` calls for each operation on a path. Reads and writes of open files have none.
- **Test:** `a_running_node_does_not_change_a_directory_that_has_replaced_its_own`, which failed without the fix, and `no_path_is_changed_after_the_swap_of_a_listed_or_formerly_locked_directory` and `a_deleted_directory_that_was_only_listed_can_be_created_again`. The first used SIGTERM at first, and missed the message in 24 of 96 runs, because a stop ignores a failed manifest write.
