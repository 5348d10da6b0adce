# `Retries` does not repeat a lock conflict if the work has caught a `ConditionFailedException` earlier

Status: open
Rank: 4
Scripts: followup/caught-condition-disables-retries

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. A booking fails that would succeed.

**Promise:** promise (a), docs/java-client.md: the work "runs again if it throws after a retryable failure of a request", if all its transactions have rolled back.

**Trigger:** plain use. The work finds one sailing sold out, rolls back, and books another in a second transaction, which gets `LOCK_CONFLICT`.

**Expected:** a second attempt.

**Got:** `Retries` throws the retryable conflict after one attempt.

**Runs:** 3 of 3; 0 of 3 without the first transaction (`--control`).

**Cause:** `TransactionAttempt.recordFailure` (`TransactionAttempt.java:126`) keeps a failure that is not retryable, even from an earlier transaction.

**Suggested fix:** keep one failure for each transaction, and judge by the last transaction's.

**Test:** [`reproductions/followup/caught-condition-disables-retries`](../../reproductions/followup/caught-condition-disables-retries/run), which is expected to fail.

The promises:

- (a) `Retries` repeats work only after a retryable failure and if all its transactions rolled back, never after the deadline, provided that they start on its own or created threads and under a registered manager or with a xalog branch.
