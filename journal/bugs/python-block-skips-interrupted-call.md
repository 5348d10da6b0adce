# A Python block that catches a signal handler's exception can commit without one call

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** The block commits without one call, in 5 of 535 aimed interruptions. [A fix](python-caught-signal-commits-partial-block.md) has narrowed it to exceptions before the call's first statement.
- **A refuted proof:** This file claimed that the library cannot tell such an exception from one in unrelated code. A model tester showed that this holds only before the call, as while the caller evaluates arguments. The observed failures and the test raise at the entry of the library's function, and a wrapper in C runs before that. `functools.lru_cache(maxsize=0)` is one, and counts its calls.
- **Tried:** That counter, on a model of the client's wrapper with real signals, but not in the client. It moves the fault. CPython 3.11 runs handlers after a C function returns, still inside the caller's `try`, and not after a Python function returns. So the call raises although its write is applied and the transaction can commit. A block that repeats the call after the exception, which is correct today, would then increment twice. Of 20,000 signals each:

  | Wrapper | Raised and refused | Raised, and commits without the write | Raised, and commits with the write | Outside the `try` |
  |---|---|---|---|---|
  | Python, as today | 11,732 | 4,832 | 0 | 3,436 |
  | C counter | 15,676 | 0 | 3,991 | 333 |

  The model's call is empty, so these rates far exceed those of a real round trip. No proof excludes another fix.
- **Test:** `test_caught_exception_before_the_first_statement_of_a_write_prevents_a_partial_commit` is expected to fail. It replaces a test that asserted the partial commit.
