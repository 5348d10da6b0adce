# A lock conflict hides another node's failed condition from the Rust coordinator

Status: fixed
Rank: 3
Scripts: none

**Found by:** a model that read the coordinator, after a model tester had seen the same in the Java client.

A call returned its first failure and discarded the other responses. If one node answered `LOCK_CONFLICT` before another answered `CONDITION_FAILED`, a sold-out booking looked retryable, and `run_with_retries` repeated it.

- **Fix:** After any retryable failure, the call sends its rollbacks and releases its keys. It then awaits the requests that have a condition, except on unresponsive nodes, and reports a failed condition instead. The wait is subtracted from the advised retry delay.
- **Cost:** Such a failure returns only with those responses, which may take a sync. It holds no lock meanwhile. The effect on throughput under contention was not measured.
- **Limit:** A condition that no node has evaluated is not reported: its request was not sent yet, or the rollback ended its wait.
- **Tests:** `failed_condition_is_reported_after_another_nodes_lock_conflict` and `lock_conflict_does_not_await_the_condition_of_an_unresponsive_node` in `crates/xalog-coordinator/tests/in_process/transactions.rs`.
