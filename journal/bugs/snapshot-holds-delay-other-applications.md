# Any application can delay all commits with snapshot holds

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Any application can delay all votes and commits with snapshot holds that time out: three of 200 ms, and then a tenth of the time. Each feed position can take about 4 MB that no budget counts. [docs/reads.md](../../docs/reads.md), [journal/bugs/feed-position-exceeds-limits.md](../../journal/bugs/feed-position-exceeds-limits.md).

**Done:** One application could also take all 64 snapshots, their memory, the budget of holds and all 64 subscriptions. Now each application, and all operators together, have an equal share of each, which they get even at the limit. A share is added to the limit, because dividing the limit would refuse a single application that 0.3.0 serves, and preemption would let one application end another's snapshots.

**Cost:** Under rules, snapshots and subscriptions can take up to twice their limits, and a burst has one more hold for each application. No share counts from twice the limit on, so several applications together, or one snapshot of over 256 MiB, can still exclude another.

**Why the first hold must be granted:** A client that is about to send the next round, and one that never will, have sent the same requests. Holding only the branches that write the creator's keys would lose the order of transactions that depend on each other through other keys.

**Left to try:** A cut that needs no hold.

**Tests:** `hold_of_another_application_delays_no_commit` in `crates/xalog-engine/tests/engine/xid_claims.rs` is expected to fail. `snapshots_of_another_application_leave_room_for_one`, `holds_of_another_application_leave_a_share` and `subscriptions_of_another_application_leave_a_share` check the shares.
