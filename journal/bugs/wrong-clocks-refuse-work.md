# Clocks that are far ahead at the first watermark make a store refuse ordered IDs

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Wrong clocks refuse work. If a node's and a client's clocks are far ahead at the first watermark, the store refuses ordered IDs, and so Java fleet commits, until that time. A coordinator with a lost log and a slow clock is refused until the clock catches up. [docs/protocol.md](../../docs/protocol.md), [docs/coordinator.md](../../docs/coordinator.md).

Inferred by reading. No test.
