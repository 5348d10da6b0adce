# A fleet restore can presume a rollback that contradicts a manager's log

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A fleet restore or `xalog transaction` gives an unproven decision. A presumed rollback can contradict the manager's log or another database, and `--commit` can commit a transaction that had not voted everywhere. A heuristic decision counts as a yes vote. [journal/bugs/k20-unproven-decisions.md](../../journal/bugs/k20-unproven-decisions.md), [docs/backup.md](../../docs/backup.md), [docs/coordinator.md](../../docs/coordinator.md).

Inferred by reading. No test. Operator: yes, in any restore of a loaded fleet beside a database. Two of three cases were fixed; proof for this one. Untried and rejected: refuse every unproven rollback.
