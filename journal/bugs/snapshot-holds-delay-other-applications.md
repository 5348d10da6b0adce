# Any application can delay all commits with snapshot holds

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Any application can delay all votes and commits with snapshot holds that time out: three of 200 ms, and then a tenth of the time. It can also take all 64 snapshots of a store, and by inference from the limits, all subscriptions of a member. Each feed position can take about 4 MB that no budget counts. [docs/reads.md](../../docs/reads.md), [docs/change-feed.md](../../docs/change-feed.md), [journal/bugs/feed-position-exceeds-limits.md](../../journal/bugs/feed-position-exceeds-limits.md).

**Why the first hold must be granted:** A client that is about to send the next round, and one that never will, have sent the same requests. Holding only the branches that write the creator's keys would lose the order of transactions that depend on each other through other keys.

**Left to try:** A share of the holds, snapshots and subscriptions for each application. Nothing was built.

**Test:** `snapshots_of_another_application_leave_room_for_one` in `crates/xalog-engine/tests/engine/xid_claims.rs` is expected to fail. The delay has no test.
