# A delayed second export of the same name empties the file that the first has finished

Status: open
Rank: 2
Scripts: uploads/late-export-truncates-finished-file

- **Found by:** a model tester, with concurrent exports and delayed system calls, on real processes.
- **Symptom:** A second export opens the `.partial` file, and is delayed before its `flock` until the first has exited with 0. The finished file then has no rows, and the second exits with 4. A third run says that the file is complete. A fleet's export has the bug too, and so has release 0.3.0.
- **Cause:** `OutputFile::open` checks only the link count after it has taken the lock, so it accepts a file that the first run has renamed. The truncation precedes the check of the progress file's owner.
- **Fix:** No fix has been tried. After the lock, `OutputFile::open` could require that `partial_path` still names that inode.
- **Test:** The script, expected to fail.
