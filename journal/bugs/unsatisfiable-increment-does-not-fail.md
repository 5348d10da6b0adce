# An increment that no outcome satisfies can wait instead of failing

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

An increment that no outcome satisfies can wait instead of failing, with two bounds and more than 10 holders. [docs/contention.md](../../docs/contention.md) says `CONDITION_FAILED`. [journal/bugs/unsatisfiable-increment-waits.md](../../journal/bugs/unsatisfiable-increment-waits.md).

Observed. No test; `bounds_between_a_million_outcomes_get_a_retryable_refusal` asserts it. The exact test is the subset sum problem.
