# Narayana's own recovery thread ends at a passing `OutOfMemoryError`

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed the same in the threads of the client.
- **Symptom:** Its scans stop until the JVM restarts, so branches in doubt keep their locks.
- **Cause:** `PeriodicRecovery` catches nothing. The failed scan also leaves the status `SCANNING`, for whose end each other scan and the shutdown wait.
- **Fix:** `RecoveryScans` is that thread's handler of uncaught exceptions. It resets the status and runs the loop again, on the same thread. The client's own first scans reset it too.
- **Option that lost:** Wrapping the modules would hide `XARecoveryModule` from the code that looks for it.
- **Test:** `NarayanaTest.recoveryContinuesAfterAnError`, which injects the error. Without the fix, its run never ended.
