# A restored copy of a JTA decision log splits a booking that ran while it was copied

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

An older copy of a JTA decision log splits a booking. A copy from during or just before a transaction rolls back its branches in doubt, although the database's branch has committed. A test run had 7 such bookings, one reported as committed. A lost log leaves every branch to an operator. [journal/bugs/old-log-rolls-back-database-branch.md](../../journal/bugs/old-log-rolls-back-database-branch.md), [journal/third-check.md](../../journal/third-check.md).

Observed. `copyFromTheMiddleOfABookingRollsBackItsRemainingBranch` asserts it. Operator: yes, by restoring a JVM's volume snapshot. Real fixes narrowed it; proof for the rest. The proof does not cover the transactions that the log records 10 ms in advance, which saves a sync.
