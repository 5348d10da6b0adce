# A refused second deployment in one JVM unlocks the decision log

Status: fixed
Scripts: known/known-b11-second-class-loader-unlocks-log

- **Found by:** a model reviewer; a model tester reproduced it.
- **Symptom:** After a second class loader had failed to open the log, another JVM could open and replace it. The first JVM's later decisions were lost.
- **Cause:** The table of locked files belonged to one class loader. The second opened the lock file, and closing that descriptor released the process's lock.
- **Fix:** A JVM first locks a `.guard` file, at which the JDK refuses every other class loader. Only the winner opens the lock file. Cost: one more empty file.
- **Lost option:** a table in a system property, which outlives an undeployed application and which `System.setProperties` discards.
- **Test:** `DecisionLogTest.openInAnotherClassLoaderIsRefusedAndKeepsTheLock`.
