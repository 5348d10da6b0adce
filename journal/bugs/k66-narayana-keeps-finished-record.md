# Narayana keeps a finished transaction's record for ever

Status: closed; another vendor's bug
Scripts: none (K66)

- **Found by:** the project's crash test.
- **Symptom:** if the JVM dies between a PostgreSQL branch's commit and the durable removal of the record, the record stays, and every scan warns of it. No booking is affected.
- **Cause:** no resource lists the branch any more, and the record does not say which resource had it. Narayana cannot tell that from a database that is down.
- **Fix:** none is safe in the client. `xaAssumeRecoveryComplete` [loses commits](k17-assume-recovery-complete.md), and a resource's class does not tell two databases apart. A wrapping plugin with a named pool makes Narayana drop the record, but [loses commits too](narayana-named-pool-standby-drops-commit.md), and is refused. The decision log does not await removals, so the window lasts until their write after a JVM's crash, and for up to 100 ms after a power loss; it flushes them at a normal exit.
- **Why no fix is safe:** in execution A, the database commits its branch and the JVM dies. In B, the branch is in a second database and still prepared, and after the restart that database's pool has not registered yet. The record is the same, because Narayana saves neither a name nor a connection for such a resource, and every registered resource lists nothing. Deleting the record in B makes recovery roll the branch back, as [Atomikos did](atomikos-late-pool-splits-booking.md). Atomikos's fix needs its resource names, which plain Narayana lacks. Moving the record aside until a resource lists the branch would only silence a warning that is right in B.
- **Resolution:** The manual lists it.
- **Test:** `CrashRecoveryTest.knownBugNarayanaKeepsTheRecordOfACommitThatNoDatabaseLists`; `commitsOutlastARunInWhichTheDatabaseIsNotRegistered` is execution B.
