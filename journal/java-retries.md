# Retries in the Java client and under Spring

## Problem

The node refuses quickly and says when to retry. Under JTA the application sees the manager's exception, not the node's, and a wrong retry books twice.

## Options

| Option | Verdict |
|---|---|
| Search the exception's causes for a retryable `XalogException` | Rejected. An undelivered commit also has a retryable `UNAVAILABLE` among its causes |
| A helper that owns `begin` and `commit` | Rejected. It needs one variant each for JTA, Spring and local transactions |
| Branches report to the thread's current attempt | Chosen. The work is repeated only if a request failed retryably and no branch can commit. The same object supplies the age and the remaining time |

Only failures of requests count. A branch's own reason for being rollback-only does not, because closing a transaction after an application's exception sets a retryable one.

## The starter

- Retries need `@RetryTransaction`. Repeating every `@Transactional` method would also repeat its e-mails and payments.
- The starter's `JtaTransactionManager` would replace Spring's manager for a `DataSource` without enlisting it. With a `DataSource`, the starter therefore demands the application's own manager.
- Its test that restarts a node before the prepare found that `UNKNOWN_XID` was not retryable, although it then means that the restart rolled the branch back.

## A hot sailing

`--hot-sailing 0.12 --jvms 3 --threads 32 --rows 50000`, 8 s after 10 s of warm-up, alternating, with a development build. The 32-core VM had a load average of 69 from other work, and syncs took 0.9 to 4 ms. xalog committed 253, 302 and 352 bookings/s, and PostgreSQL 217, 456 and 198. Every audit passed, but these runs rank nothing.
