# A statement on a plain source that the starter cannot see commits alone

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while fixing [the visible cases](unchecked-data-source-splits-booking.md).
- **Symptom:** A service keeps a plain pool in a private field, or a router finds its targets in a map of its own. A statement on a connection that the code takes directly from it commits at once, and stays if the booking rolls back.
- **Fixed for Spring's JDBC support:** In every transaction that Spring begins, the borrow throws before any statement. `BorrowCheck` replaces Spring's private thread-local set of synchronizations, to which each borrow adds one. It first started only at `getSession`, so earlier statements committed.
- **Cost:** A transaction that never uses xalog is refused too, because nothing tells it from a booking at that statement. The startup check treats a plain bean in the same way.
- **Detected only at the commit:** A borrow that precedes `getSession` in a transaction that JTA began, or under a manager that several contexts with the starter share. The booking rolls back before any vote, but the row stays.
- **Not detected at all:** A direct connection. By reading, also a `RESOURCE_LOCAL` factory that is no bean; a plain connection from a router that also has a listed or trusted target, if the router's map does not show its source; and a session of Hibernate's native `OpenSessionInViewFilter` that the transaction never calls.
- **Proof for a direct connection:** Its use makes no call to Spring, the manager or the client, so a run with it and one without it are equal to all three. Only an agent that rewrites the drivers could see it; none was built.
- **Rejected by reading:** Disabling `autoCommit` on a borrowed connection until the transaction ends. An SQL error would undo the earlier statements, and an inner transaction could wait for their locks.
- **Workaround:** Make each `DataSource` and factory a bean.
- **Test:** In `DatabaseSafetyTest`, `bookingGetsNoConnectionOfASourceThatIsInNoBean`, `statementBeforeTheFirstSessionGetsNoConnectionOfASourceThatIsInNoBean`, which failed without its fix, and the expected failure `knownBugStatementOnADirectConnectionCommitsAlone`.
