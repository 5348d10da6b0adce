# A second open of the Java decision log in one JVM leaks a descriptor of its lock file

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced.
- **Symptom:** The open throws `OverlappingFileLockException`, which has no message. By reading, the garbage collector later closes the descriptor, which releases the first open's POSIX lock.
- **Cause:** `lockFile` opened the file before it knew that this JVM had the lock.
- **Fix:** It remembers the files that it has locked, and refuses before it opens one. A second copy of the client in another class loader is not covered.
- **Test:** `DecisionLogTest.secondOpenInOneJvmIsRefusedAndKeepsTheLock`.
