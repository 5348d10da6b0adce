# Under a tracer on CPython 3.10, a Python block that catches a signal handler's exception can commit without one call

Status: open, in part
Rank: 2
Scripts: clients/python-caught-signal-commits-partial-block

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** The block commits without one call, in 5 of 535 aimed interruptions. [A fix](python-caught-signal-commits-partial-block.md) has narrowed it to exceptions before the call's first statement.
- **A refuted proof:** This file claimed that the library cannot tell such an exception from one in unrelated code. A model tester showed that this holds only before the call, as while the caller evaluates arguments. The observed failures and the test raise at the entry of the library's function, and a wrapper in C runs before that. `functools.lru_cache(maxsize=0)` is one, and counts its calls.
- **Tried:** That counter, on a model of the client's wrapper with real signals, but not in the client. It moves the fault. CPython 3.11 runs handlers after a C function returns, still inside the caller's `try`, and not after a Python function returns. So the call raises although its write is applied and the transaction can commit. A block that repeats the call after the exception, which is correct today, would then increment twice. Of 20,000 signals each:

  | Wrapper | Raised and refused | Raised, and commits without the write | Raised, and commits with the write | Outside the `try` |
  |---|---|---|---|---|
  | Python, as today | 11,732 | 4,832 | 0 | 3,436 |
  | C counter | 15,676 | 0 | 3,991 | 333 |

  The model's call is empty, so these rates far exceed those of a real round trip.
- **Also rejected, not built:** Counting the method's attribute lookups would refuse a block whose own argument expression fails.
- **First fix:** CPython 3.11 and later run handlers in a function's first instruction, `RESUME`, which no `try` statement covers. An argument of that instruction suppressed them, and the script committed none of 4,272 interrupted transfers in part. But a trace or profile function in Python, as of `pdb`, runs there too, and a handler can run inside it. A model tester got 1,901 debits and 1,677 credits that way.
- **A second refuted argument:** This file said that no code of the library precedes that event. A second reader (a model) found that none has to: the interpreter looks such an exception up in the function's exception table.
- **Fix, from 3.11:** The write wrapper's table now starts its `try` at the first instruction. That covers handlers and trace functions alike, and replaces the first fix. An exception in the application's own statements fails no call, and the library cannot see it.
- **Still open:** CPython 3.10 has no such table, and leaves the frame without running any of it. It runs no handler before a leading `try`, so only a trace or profile function is affected.
- **Cost:** A dependency on the table's encoding, which the tests guard. They passed on 3.11, 3.12, 3.13 and 3.14.
- **Tests:** `test_caught_exception_before_the_first_statement_of_a_write_prevents_a_partial_commit` has a real pending signal. `test_caught_exception_of_a_trace_function_at_the_entry_of_a_write_prevents_a_partial_commit` failed without the fix, and is expected to fail on 3.10.
