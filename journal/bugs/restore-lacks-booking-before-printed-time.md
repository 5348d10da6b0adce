# A restore can lack a booking that was acknowledged just before the printed time

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A restore to a time can lack a booking that was acknowledged before the printed time, by 428 ms in one restore. The manual promises only the start of the round, which the plan does not print. [journal/restore-check.md](../../journal/restore-check.md), [docs/archive.md](../../docs/archive.md).

Observed. No test.
