# `@RetryTransaction` makes half of the bookings fail if they have a `REQUIRES_NEW` step, while none fails without it

Status: open
Rank: 4
Scripts: spring/retry-annotation-fails-audited-bookings

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise (availability). Nothing is lost.

**Promise:** promise (a), promise (b) and promise (c). docs/contention.md offers the retry helper as the remedy for a hot key, and refuses its requests early because they will return.

**Trigger:** plain use, no fault. A `@RetryTransaction @Transactional` method first commits an inner transaction, such as an audit record, and then writes a key that six threads share.

**Expected:** the booking is not repeated after the inner commit, as documented. So it waits for its lock like any transaction without retries.

**Got:** the node refuses it within milliseconds with `LOCK_CONFLICT` ("its queue is full or the wait was too long"), and the helper then does not retry. 550, 555 and 609 of 1,200 bookings failed. Without the annotation, 0 of 1,200 failed in each run.

**Runs:** 3 of 3 with the annotation, 0 of 3 without. Beside PostgreSQL in a mixed load, 24 of 129 against 0 of 26.

**Cause:** `Branch.buildExecute` (Branch.java:504) sends `remaining_time_ms` whenever the branch belongs to an attempt, which selects the node's queue of one waiter. It does so even once `TransactionAttempt.findRetryableFailure` can only return null, because one of the attempt's transactions has committed.

**Suggested fix:** once an attempt has a `POSSIBLY_COMMITTED` outcome, treat its branches as having no retries: omit `remaining_time_ms`, and lock in the order of first use.

**Test:** [`reproductions/spring/retry-annotation-fails-audited-bookings`](../../reproductions/spring/retry-annotation-fails-audited-bookings/run), which is expected to fail.

The promises:

- (a) Every lock wait has a timeout: `lock_timeout_ms` (0 refuses at once), otherwise 1 s or an immediate refusal behind a queue of over 100 ms, and no wait exceeds `remaining_time_ms`.
- (b) With `remaining_time_ms`, a key has one exclusive waiter (four at low contention), work with a higher `transaction_age_ms` goes first so that none starves, and refused writers get `retry_after_us`.
- (c) `@RetryTransaction` repeats a method after a lock conflict or node restart for up to `xalog.retry-timeout` (10 s), never after a commit and not inside an active JTA transaction.
