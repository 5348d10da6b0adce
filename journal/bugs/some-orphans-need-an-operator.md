# Orphans that are old or have very many siblings keep their locks until an operator decides

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Other branches keep their locks until an operator decides: a JTA orphan with more than about 60 siblings (109 in a fleet), or older than half of `--outcome-retention`; one that is undecided at the import of a manager's log; a call that 0.2.0 recorded as heuristic; a dead JVM's branch after 30 days. A two-phase commit waits for its own JVM and disk.

[docs/java-two-phase.md](../../docs/java-two-phase.md), [docs/coordinator.md](../../docs/coordinator.md), [docs/upgrade.md](../../docs/upgrade.md), [journal/bugs/narayana-auto-commit-off-blocks-recovery.md](../../journal/bugs/narayana-auto-commit-off-blocks-recovery.md). Inferred by reading. No test.
