# `verify` of an intact store exits with 1 if `TMPDIR` has too little free space

Status: open
Rank: 4
Scripts: syncs/verify-fails-on-small-tmpdir

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** a tool fails. Nothing is lost, and another `TMPDIR` helps, but the error does not name that variable.

**Promise:** promise (a). docs/runbook.md says that the sort uses `TMPDIR`, but gives no size.

**Trigger:** the index has dropped the tombstones of 50,000 deleted rows that the log still has, here by a rebuild. `TMPDIR` has 512 KiB free. The need grows with the store, so a container's small `/tmp` is enough at production size.

**Expected:** 0, as with a `TMPDIR` that is missing or completely full, where it sorts in memory.

**Got:** `error: cannot access .../.tmpXXXX/00000001.table: No space left on device`, exit status 1, and no summary.

**Runs:** 3 of 3. With 14 MiB free (`--control`): 0 of 1.

**0.3.0:** exits with 0. This is a regression of bd6c0adc. By the code, `restore` of a backup with damaged segments takes the same path.

**Cause:** `verify_files` (crates/xalog/src/commands/verify.rs) falls back to memory only if `tempdir()` fails. A failed spill ends the whole pass, also the checks that need no sort.

**Suggested fix:** after a failed spill, finish the other checks and report that the search for missing rows was skipped. At least name `TMPDIR` in the error.

**Test:** [`reproductions/syncs/verify-fails-on-small-tmpdir`](../../reproductions/syncs/verify-fails-on-small-tmpdir/run), which is expected to fail.

The promises:

- (a) `xalog verify` checks every checksum and index entry, except a key that the index lacks and an outdated entry whose prepare and commit are in different segments, and neither it nor `xalog dump` changes anything.
