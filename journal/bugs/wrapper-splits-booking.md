# A caught SQL error splits a booking behind an application's wrapper

Status: fixed
Scripts: known/known-h1-wrapper-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** The wrapper keeps pgjdbc's resource in a `Supplier`. After a caught SQL error, xalog committed alone.
- **Cause:** The client [could not see the aborted branch](opaque-wrapper-hides-aborted-branch.md), and accepted every resource that it did not recognize as unsafe.
- **Fix:** Beside xalog, it [accepts only known resources](../java-accepted-resources.md), and those that the application lists.
- **Cost:** An application with a message broker or another database must list that resource's class.
- **Test:** `ResourceSafetyTest.unknownResourceIsRefused`, `readableTrustedOrSeparateResourceCommits` and `caughtRefusalRollsBackAndLeavesThePoolUsable`. The tests' own participants are now listed, and `DatabaseProcess` has a wrapper that forwards every call.
