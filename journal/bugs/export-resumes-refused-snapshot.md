# `export --last-committed` keeps resuming a snapshot that refuses a key, also after that branch is decided

Status: open
Rank: 4
Scripts: history/export-resumes-refused-snapshot

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise: the export exits with 5, "retry", and no repetition succeeds until the snapshot is 24 hours old.

**Promise:** promise (a), promise (b) (docs/import-and-export.md): "After any failure, repeat the command and it resumes", and with `--last-committed` it leaves a two-phase transaction out instead of waiting.

**Trigger (after a restore):** a store is restored with a branch in doubt, and exported with `--last-committed`. The export stops at that key. The operator decides the branch, and repeats the command. By the code, a fleet's export does the same whenever a sibling's outcome may be released or expired.

**Expected:** the first run leaves the transaction out, or the repetition starts a new snapshot.
**Got:** each run waits for `--retry-timeout`, and prints "repeating the command resumes it: LOCK_CONFLICT ... decide it, and create a new snapshot", for a branch that is committed. Only deleting the `.partial` file helps.

**Runs:** 3 of 3; control (that file is deleted) 0 of 2.

**Cause:** without `exact_prefix`, the snapshot is created with `Visibility::Refused`, which lasts for its whole life (crates/xalog-engine/src/snapshots/rows.rs). Its error is an ordinary retryable `LOCK_CONFLICT`, so `explain_failure` keeps the snapshot, and `can_resume` renews it (crates/xalog/src/commands/transfer/export.rs).

**Suggested fix:** mark that refusal as final for the snapshot, and release the snapshot as for `DATA_CORRUPTED`.

**Test:** [`reproductions/history/export-resumes-refused-snapshot`](../../reproductions/history/export-resumes-refused-snapshot/run), which is expected to fail.

The promises:

- (a) Import and export work on a running node and resume when repeated after a failure, and behind an in-doubt lock they exit with 5 after `--retry-timeout` and name the branch.
- (b) With `--last-committed`, export omits an in-doubt two-phase transaction with a warning instead of waiting.
