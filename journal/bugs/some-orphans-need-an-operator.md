# Orphans that are old or have very many siblings keep their locks until an operator decides

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Other branches keep their locks until an operator decides: a JTA orphan with more than about 60 siblings (109 in a fleet), or older than half of `--outcome-retention` or than the running time of a sibling's store since its upgrade from 0.1.0 or 0.2.0; one that is undecided at the import of a manager's log; a call that 0.2.0 recorded as heuristic; a dead JVM's branch after 30 days. A two-phase commit waits for its own JVM and disk.

[docs/java-two-phase.md](../../docs/java-two-phase.md), [docs/coordinator.md](../../docs/coordinator.md), [docs/upgrade.md](../../docs/upgrade.md), [journal/bugs/narayana-auto-commit-off-blocks-recovery.md](../../journal/bugs/narayana-auto-commit-off-blocks-recovery.md). Inferred by reading.

- **Proof for the old ones:** A sibling without a record is equal in two runs: it never voted, or it committed and its outcome has expired. The log is equal too if it is a copy in the second. An imported log and a heuristic record of 0.2.0 likewise lack the fact that tells a commit from a rollback.
- **Proof for many siblings, within one context:** A context has 32,768 bits, and a store's ID is 16 random bytes. So for more than about 270 siblings, any encoding gives two different sets the same context. A store that is only in the second may have committed, so no answers of the first set permit a rollback. A denser encoding only moves the limit.
- **Left to try for many siblings:** Keep the set outside the context, or refuse such a transaction before its votes. The first changes the protocol, and the second refuses transactions that work unless their JVM dies. Neither was built.
- **Test:** `OrphanResolverTest.knownBugOrphanWithVeryManySiblingsIsRolledBack` is expected to fail.
