# An expired commit can pass for a rollback if both of a machine's clocks stop

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Both of a machine's clocks stop for over half of `--outcome-retention`, so an expired commit can pass for a rollback. [docs/guarantees.md](../../docs/guarantees.md), [journal/bugs/k20-unproven-decisions.md](../../journal/bugs/k20-unproven-decisions.md).

Inferred by reading. No test. Operator: only with a short retention and a suspended VM. A real fix uses both clocks; no proof for the rest.
