# An interrupted `plan-restore` destroys the earlier plan

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading. A limit on the file size then showed it on real processes.
- **Symptom:** A run that failed while it wrote left a truncated file in place of the plan that other machines may have restored. Every repetition then refused to overwrite that file. By reading, a power loss after a successful run could do the same.
- **Cause:** The file was truncated and written in place, without a sync.
- **Fix:** The plan is written to a temporary file, synced and renamed, and its directory is synced. It keeps the earlier plan's mode, and a symbolic link is followed.
- **Cost:** The directory must be writable. A killed run can leave a small file `.xalog-*` there.
- **Test:** `a_plan_that_cannot_be_written_leaves_the_earlier_one_intact` in `crates/xalog/tests/replication/archive/restore.rs`. No test covers the power loss.
