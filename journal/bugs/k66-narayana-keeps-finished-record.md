# Narayana keeps a finished transaction's record for ever

Status: open
Scripts: none (K66)

- **Found by:** the project's crash test.
- **Symptom:** if the JVM dies between a PostgreSQL branch's commit and the durable removal of the record, the record stays, and every scan warns of it. No booking is affected.
- **Cause:** no resource lists the branch any more, and the record does not say which resource had it. Narayana cannot tell that from a database that is down.
- **Fix:** none is safe in the client. `xaAssumeRecoveryComplete` [loses commits](k17-assume-recovery-complete.md), and a resource's class does not tell two databases apart. By Narayana's source it drops the record if a wrapping plugin and the pool give the resource a JNDI name. The decision log does not await removals, which widens the window to about one sync; it flushes them at a normal exit.
- **Test:** `CrashRecoveryTest.knownBugNarayanaKeepsTheRecordOfAFinishedTransaction`.
