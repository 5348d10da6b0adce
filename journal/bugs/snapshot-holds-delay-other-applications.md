# Any application can delay all commits with snapshot holds

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Any application can delay all votes and commits with snapshot holds that time out: three of 200 ms, and then a tenth of the time. By inference from the limits, it can also take all 64 snapshots or subscriptions of a member. Each feed position can take about 4 MB that no budget counts. [docs/reads.md](../../docs/reads.md), [docs/change-feed.md](../../docs/change-feed.md), [journal/bugs/feed-position-exceeds-limits.md](../../journal/bugs/feed-position-exceeds-limits.md).

Inferred by reading. No test.
