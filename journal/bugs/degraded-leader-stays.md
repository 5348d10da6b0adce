# A leader stays if only its reads are slow, while load moves the leadership without a gain

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A degraded leader stays if only its reads are slow, or only its links to clients lose packets. Conversely, load moves the leadership without a known gain (14 times in a minute on 40 groups), and each handover fails a running fleet backup or export. [journal/degraded-leaders.md](../../journal/degraded-leaders.md), [journal/fleet-under-narayana.md](../../journal/fleet-under-narayana.md), [journal/release-checks.md](../../journal/release-checks.md).

Observed for the handovers, otherwise inferred by reading. No test.
