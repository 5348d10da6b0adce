# Exports, salvaged rows and archives are readable by every user below a default ACL

Status: fixed
Scripts: access/default-acl-exposes-exports-and-archives

- **Found by:** a model tester, on real processes.
- **Symptom:** After `setfacl -d -m g:backup:rx` on a directory with the mode 755, `export`, `salvage` and `archive` created files with 644 in directories with 755, under any umask.
- **Cause:** They requested 666 and 777, and relied on the process's umask, which Linux ignores below a default ACL.
- **Fix:** They request 660 and 770, as do a plan and the copies of a fleet backup. `object_store` has no option for modes, so the archive creates the first directory of each object's path itself, with 770.
- **Options that lost:** Removing the entry for others from the default ACL would change a directory that the operator owns.
- **Cost:** One `stat` for each object of an archive in a directory. Directories that exist already keep their mode.
- **Test:** `files_are_private_below_a_default_acl_that_admits_other_users` in `crates/xalog/tests/end_to_end/file_modes.rs`.
