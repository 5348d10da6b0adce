# With `flushOnClose` or separate recovery connections, a borrow from Agroal still outlasts its timeout on a frozen server

Status: open
Rank: 4
Scripts: none

- **Found by:** a model, as the rest of [a tester's bug](borrow-waits-for-silent-login.md).
- **Symptom:** The borrow logs in on its own thread, and waits for about twice the pool's `loginTimeout`, or without a limit. Nothing is split. By reading, so does one whose idle connection fails its validation, or goes to another borrower just as the server freezes.
- **Cause:** `BackgroundLogin` needs the pool, which Agroal does not pass if it has recovery credentials or `poolRecovery(false)`. With `flushOnClose`, the pool would discard the new connection.
- **Tried:** Only that fix. Agroal has no hook in the login itself.
- **Workaround:** Set `loginTimeout`, as the manual's pool does.
- **Test:** `DatabaseBranchTest.knownBugBorrowWithFlushOnCloseOutlastsTheTimeout` is an expected failure.
