# No valid run shows the target of 30,000 bookings a second in production shape

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

The brief's scale is not shown. Narayana on four TLS groups saturates at 11,711 to 16,943 bookings/s; 40 groups held 30,000/s at a p99 of 266 ms in one run. No valid run exists in production shape, the final check used stores under 1 GB, and a checkpoint's cost grows with the segment count. [docs/performance.md](../../docs/performance.md), [journal/final-check.md](../../journal/final-check.md), [journal/many-segments.md](../../journal/many-segments.md).

[A smaller run](../correctness-checks.md#production-shape) with the sizing rule's memory completed its audit. No test can show this, because none may assert a speed.
