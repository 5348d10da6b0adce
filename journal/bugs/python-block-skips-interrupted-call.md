# A Python block that catches a signal handler's exception can commit without one call

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** The block commits without one call, in 5 of 535 aimed interruptions. [A fix](python-caught-signal-commits-partial-block.md) has narrowed it to exceptions before the call's first statement.
- **Proof:** In run A, the block is `try: transaction.increment(...)` with an `except`, and the handler raises just before the call. In run B, the same handler raises in unrelated code, and the block has no such call. The library executes the same instructions in both. A must not commit, and B must. Wrapping the process's signal handlers, or tracing exceptions, would see both alike, and so refuse B. A write in C would only move the last such instruction.
- **Test:** `test_caught_exception_before_the_first_statement_of_a_write_prevents_a_partial_commit` is expected to fail. It replaces a test that asserted the partial commit.
