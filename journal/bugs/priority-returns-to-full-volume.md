# `--leader-priority` keeps returning the leadership to a member with a full volume, so 70% of writes are refused

Status: open
Rank: 3
Scripts: groups/priority-returns-to-full-volume

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage, until that volume has space.

**Promise:** promise (a), promise (b), promise (c), promise (d) (docs/replication-protocol.md: a full leader is replaced after 5 s; a group refuses work only once too few voters have space).

**Trigger:** an ordinary fault. Another file fills the volume of the one voter of three that has `--leader-priority 1`. The other two have space. The load is ten small puts a second, which the full follower's reserve takes.

**Expected:** one handover, after which writes succeed. **Got:** the successor hands back after 2 s. The full member then refuses for 10 s, the successor serves for 4 s, the full member refuses for 20 s, and so on. Both timeouts double, so the outages grow. In 45 s, 297 to 302 of about 420 puts got `STORAGE_FULL`.

**Runs:** 4 of 4; control (priority 0) 0 refusals in 4 of 4.

**Cause:** `plan_transfer` (`xalog-replication/src/control/leader_health.rs:214`) ignores the successor's space. `record_transfer` (`control/degradation.rs:67`) suspends a priority only after `Slow` and `Unreachable`, not after `FullVolume`. The comment at `can_successor_store_values` assumes that the leadership never returns to a full member.

**Suggested fix:** hand over for a priority only if the successor's space report meets the demand, or announce priority 0 while the volume is full.

**Test:** [`reproductions/groups/priority-returns-to-full-volume`](../../reproductions/groups/priority-returns-to-full-volume/run), which is expected to fail.

The promises:

- (a) A leader is replaced after 0.4 s of missed heartbeats, 1 s of a stalled sync, at most 5 s of a stalled allocation, 5 s of a full volume while others have space, or 10 s of refusing work for a checkpoint; the last two double each time.
- (b) Leadership does not flap: each further handover by one member within about half an hour needs a fault that is 1, 3, 7 and up to 31 s longer, and an overload moves it once.
- (c) While a write quorum keeps up without a follower, that follower delays neither commits nor cleaning, and its volume limits no write; if the leader then fails, commits wait for its catch-up.
- (d) A group refuses work as on a full volume once too few voters have space for a commit.
