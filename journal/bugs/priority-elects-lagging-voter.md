# A voter with `--leader-priority` wins elections while it is far behind, and a failover takes about 25 s

Status: open
Rank: 3
Scripts: groups/priority-elects-lagging-voter

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a), promise (b), promise (c) (docs/replication.md: another member serves after about 0.5 s; "A minority never slows the majority").

**Trigger:** ordinary faults. Two of five voters have `--leader-priority 1`, as the manual advises for one zone. One was paused, lacks 150 MiB, and has been `catching_up` for 4 s on a link of 8 MiB/s. The other, the leader, is killed.

**Expected:** one of the three current voters, which are a write quorum, serves within a second. **Got:** the lagging voter wins, and must first copy the log. It gives up after 10 s ("its recovery takes too long"), and wins again. The first put succeeds after 20 to 27 s.

**Runs:** 4 of 4; control (that voter has priority 0) 0.4 to 0.7 s in 4 of 4.

**Cause:** `compute_rank` (`xalog-replication/src/control/election.rs:47-60`) orders by `leader_priority` before `tip`, and omits `has_caught_up`. A member that was paused or cut off is still admitted.

**Suggested fix:** rank `has_caught_up`, or a tip near the latest, above the priority. The priority's handover follows after the catch-up anyway.

**Test:** [`reproductions/groups/priority-elects-lagging-voter`](../../reproductions/groups/priority-elects-lagging-voter/run), which is expected to fail.

The promises:

- (a) Another member serves about 0.5 s after a leader's failure, later under overload or with a checkpoint above 32 MiB.
- (b) `transfer-leadership` moves the leadership once, a leader hands over on SIGTERM, and a voter with a higher `--leader-priority` takes over after keeping up for 2 s unless it is or recently was slow.
- (c) While a write quorum keeps up without a follower, that follower delays neither commits nor cleaning, and its volume limits no write; if the leader then fails, commits wait for its catch-up.
