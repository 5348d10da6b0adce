# A statement on a plain source that the starter cannot see commits alone

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while fixing [the visible cases](unchecked-data-source-splits-booking.md).
- **Symptom:** A service keeps a plain pool in a private field, or a router finds its targets in a map of its own. A statement on it commits at once. If it went through `JdbcTemplate`, the booking then rolls back before any vote and names the source, so such an application never completes a booking, but the row stays.
- **Not detected at all, by reading:** A connection that the code takes directly from such a source; a `RESOURCE_LOCAL` factory that is no bean; a plain connection from a router that also has a listed or trusted target, if the router's map does not show its source; and a session of Hibernate's native `OpenSessionInViewFilter` that the transaction never calls.
- **Cause:** Such a connection never meets the transaction manager, and Spring has no callback between borrowing a connection and its first statement.
- **Tried:** Checks of beans at startup, of routers before each transaction, and of Spring's connection holders before the commit. Left to try: replacing Spring's private thread-local set of synchronizations, which would see the borrow, or an agent that intercepts drivers.
- **Workaround:** Make each `DataSource` and factory a bean.
- **Test:** The expected failure `DatabaseSafetyTest.knownBugStatementOnASourceThatIsInNoBeanCommitsAlone`.
