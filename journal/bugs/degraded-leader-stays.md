# A leader stays if only its reads are slow, while load moves the leadership without a gain

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A degraded leader stays if only its reads are slow, or only its links to clients lose packets. Conversely, load moves the leadership without a known gain (14 times in a minute on 40 groups), and each handover fails a running fleet backup or export. [journal/degraded-leaders.md](../../journal/degraded-leaders.md), [journal/fleet-under-narayana.md](../../journal/fleet-under-narayana.md), [journal/release-checks.md](../../journal/release-checks.md).

Observed for the handovers, otherwise inferred by reading.

**Tried:** [two rules that wait longer](../degraded-leaders.md#when-every-member-is-slow-at-times) before a handover. One helped only with episodes shorter than its wait, and both delayed the replacement of a really slow leader. A load that slows whichever member leads looks like a slow machine until another member has led, so no rule avoids the first handover. Measuring reads and the links to clients was not tried: a follower serves neither, so there is no delay to compare with.

**Test:** `a_load_that_slows_whichever_member_leads_moves_no_leadership` in `crates/xalog-replication/src/control/tests/degradation.rs`, which is expected to fail. Slow reads and lossy links to clients have no test.
