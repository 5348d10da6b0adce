# If an entity listener makes the first `getSession` call, a hidden `DataSource` is never checked

Status: fixed
Scripts: voters/session-in-listener-skips-connection-check

**Found by:** a model tester, on real processes.

**Severity:** other promise; a rare combination. 847708ea does not cover it.

**Promise:** docs/spring-boot.md: each connection "in a transaction that has called `getSession`" is enlisted, "otherwise the borrow throws, or the transaction rolls back". journal/bugs/hidden-data-source-commits-alone.md: "such an application never completes a booking".

**Trigger:** a booking inserts an audit row through a `DataSource` that is no bean. Its first write to xalog is in a `@PostUpdate` listener, during the flush at the commit.

**Got:** the booking succeeds without an error, and its retries leave 5 audit rows. With `--control` (`getSession` first), it is refused and leaves none.

**Runs:** every run, on Spring Boot 3.5.16.

**0.3.0:** the same.

**Cause:** `ConnectionCheck` is registered after Spring's `beforeCompletion`, which has already released the connection.

**Fix:** the check is registered when the transaction begins, and keeps its result until the commit. A `getSession` during the completion applies that result, and checks the connections that were borrowed since. The booking is refused; a [later fix](hidden-data-source-commits-alone.md) also refuses the statement that precedes it.

**Cost:** a transaction without xalog also has its connections examined once.

**Test:** `DatabaseSafetyTest.statementBeforeAFirstSessionDuringTheFlushIsRefused`.
