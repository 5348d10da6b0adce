# Retried work commits twice if it commits on an existing thread

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Retried Java work commits twice if it commits on an existing thread, such as a pool's, or without a xalog branch under an unregistered manager, and then fails retryably. The Python and Rust helpers see only their own thread or task (docs/python-client.md, [docs/rust-client.md](../../docs/rust-client.md)), which the assumptions omit. [journal/bugs/retry-repeats-unobserved-transaction.md](../../journal/bugs/retry-repeats-unobserved-transaction.md).

Observed. `workIsRepeatedAfterACommitOnAnExistingThread` asserts it. Operator: yes, with an executor inside `@RetryTransaction`. Two real fixes for created threads; proof for the rest.
