# One counter may be slower than in 0.2.0

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Possible regressions: one counter has 73,689 branches/s against 115,760 in 0.2.0, on another day. One node was 11% slower than 0d4ad8fc in short runs, which the final runs are too noisy to exclude. [journal/measurements-0.3.0.md](../../journal/measurements-0.3.0.md), [journal/segment-ends.md](../../journal/segment-ends.md).
