# A Python block that catches a signal handler's exception can commit without one call

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A Python block that catches a signal handler's exception commits without one call, in 5 of 535 aimed interruptions. [journal/bugs/python-caught-signal-commits-partial-block.md](../../journal/bugs/python-caught-signal-commits-partial-block.md).

Observed. `test_caught_exception_before_the_first_statement_of_a_write_skips_that_write` asserts it. Operator: rarely. A real fix narrowed it; proof for the rest.
