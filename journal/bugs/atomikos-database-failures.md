# Under Atomikos, a timeout frees no database lock, and some uses of PostgreSQL fail

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Other failures under Atomikos: two PostgreSQL connections at once can give `ResourceException`; a timeout frees no database lock; `suspend()` fails after a directly enlisted PostgreSQL resource; after an abandoned transaction, it never restarts in that JVM. [docs/java-two-phase.md](../../docs/java-two-phase.md), [journal/bugs/atomikos-shutdown-commits-database-half.md](../../journal/bugs/atomikos-shutdown-commits-database-half.md).

Observed. No fix has been tried. The first is the expected failure `DatabaseBranchTest.knownBugAtomikosFailsTheSecondConnectionOfATransaction`. The other three have none.
