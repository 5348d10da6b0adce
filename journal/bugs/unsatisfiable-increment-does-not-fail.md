# An increment that no outcome satisfies can wait instead of failing

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

An increment that no outcome satisfies can wait instead of failing, with two bounds and more than 10 holders. [docs/contention.md](../../docs/contention.md) says `CONDITION_FAILED`. [journal/bugs/unsatisfiable-increment-waits.md](../../journal/bugs/unsatisfiable-increment-waits.md).

Observed. The exact test is the subset sum problem.

**Test:** `bounds_between_a_million_outcomes_fail_the_increment` in `xalog-engine/tests/engine/lock_waits.rs` is an expected failure. `bounds_between_a_million_outcomes_get_a_retryable_refusal` keeps the present answer from becoming a grant or a permanent error, and must be deleted with the fix.
