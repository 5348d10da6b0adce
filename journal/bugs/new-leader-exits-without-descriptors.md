# A member can exit if it lacks file descriptors just after its election

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A member exits if it lacks file descriptors just after its election. Residual. [journal/bugs/leader-exits-at-step-down-without-descriptors.md](../../journal/bugs/leader-exits-at-step-down-without-descriptors.md).

Inferred by reading. No test.
