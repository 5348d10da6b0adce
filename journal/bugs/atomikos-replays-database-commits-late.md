# Under Atomikos, a restarted JVM delivers its logged commits to PostgreSQL after 10 s, not "at once"

Status: open
Rank: 4
Scripts: spring/atomikos-replays-database-commits-late

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise (minor). Those bookings stay half applied, with their row locks, for 10 s more.

**Promise:** promise (a), docs/java-two-phase.md: "After a JVM's restart, its logged commits follow at once under Atomikos".

**Trigger:** an ordinary fault, default settings. A JVM with `AtomikosDataSourceBean` is killed between xalog's commit and PostgreSQL's. It restarts, and registers the pool before `init()`.

**Expected:** the commits reach PostgreSQL right after `init()`.

**Got:** they reach it after 10.1 s. By reading, a run that is shorter than that may not deliver them.

**Runs:** 3 of 3. With `recovery_delay=500`, 0.6 s in 3 of 3 on the same machine.

**Cause:** only xalog's nodes get a scan at the start (NodeRecovery.java:42). Other resources wait for Atomikos's own first scan, after `recovery_delay`.

**Suggested fix:** scan the other registered resources in `AtomikosPlugin.afterInit` too, or restrict the sentence to xalog's stores.

The script uses the application in `support/load-application`.

**Test:** [`reproductions/spring/atomikos-replays-database-commits-late`](../../reproductions/spring/atomikos-replays-database-commits-late/run), which is expected to fail.

The promises:

- (a) After a JVM's restart, logged commits follow at once under Atomikos and after 2 s under Narayana, and a store that is down delays no other.
