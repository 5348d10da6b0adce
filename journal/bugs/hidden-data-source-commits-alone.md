# A statement on a plain source that the starter cannot see commits alone

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while fixing [the visible cases](unchecked-data-source-splits-booking.md).
- **Symptom:** A service keeps a plain pool in a private field, or a router finds its targets in a map of its own. A `JdbcTemplate` statement on it that precedes the transaction's first `getSession` commits at once. The booking then rolls back before any vote and names the source, so such an application never completes a booking, but the row stays.
- **Fixed so far:** After `getSession`, the borrow throws before any statement. `BorrowCheck` replaces Spring's private thread-local set of synchronizations, to which each borrow adds one.
- **Not detected at all, by reading:** A connection that the code takes directly from such a source; a `RESOURCE_LOCAL` factory that is no bean; a plain connection from a router that also has a listed or trusted target, if the router's map does not show its source; and a session of Hibernate's native `OpenSessionInViewFilter` that the transaction never calls.
- **Proof for the order:** In run A, the transaction never uses xalog, and its statement must run, as it does under Spring's own managers. In run B, it calls `getSession` next, and the statement must not run. Both are equal up to the statement. A direct connection makes no call to Spring or to the manager.
- **Left to try:** Refusing such a borrow in every JTA transaction, which would stop working code that never uses xalog; or an agent that intercepts drivers.
- **Rejected by reading:** Disabling `autoCommit` on such a connection until the transaction ends. It would keep run B's row out, but in run A an SQL error would undo the earlier statements, and an inner transaction could wait for their locks.
- **Workaround:** Make each `DataSource` and factory a bean.
- **Test:** In `DatabaseSafetyTest`, `bookingGetsNoConnectionOfASourceThatIsInNoBean`, and the expected failure `knownBugStatementBeforeTheFirstSessionCommitsAlone`.
