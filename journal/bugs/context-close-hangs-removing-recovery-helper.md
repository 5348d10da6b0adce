# The Spring context's close never ends if a bean removes its recovery helper

Status: fixed
Scripts: java20/context-close-hangs-removing-recovery-helper

- **Found by:** a model tester, on real processes. No release has the bug.
- **Symptom:** The application has its own manager, and a bean that calls `removeXAResourceRecoveryHelper` when it is destroyed. After a SIGTERM between the passes of a scan, the JVM needs SIGKILL.
- **Cause:** fd22be0c terminated the recovery manager with `XalogNodes`. That skips the second pass, for which the removal waits.
- **Fix:** That commit is undone. The script's JVM exits 5.9 s after SIGTERM.
- **Cost:** [Its bug](starter-leaves-recovery-thread-running.md) is open again.
- **Test:** `XalogAutoConfigurationTest.beanMayRemoveItsRecoveryHelperWhileTheContextCloses`.
