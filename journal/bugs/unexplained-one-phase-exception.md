# Seen once: an exception from a one-phase commit ended an overload run

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

An exception from a one-phase commit ended an overload run. Its log was lost, and it did not recur in nine runs. It may have been the documented `HeuristicMixedException`. [journal/overload-isolation.md](../../journal/overload-isolation.md), [journal/final-check.md](../../journal/final-check.md).

No expected-failure test can exist, because the lost log leaves neither the exception's type nor its trigger to assert.
