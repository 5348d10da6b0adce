# A leader whose heartbeats arrive but whose batches do not is never replaced

Status: open
Rank: 3
Scripts: groups/leader-without-appends-stays

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage, until an operator kills the leader.

**Promise:** promise (a), promise (b) (docs/replication.md: three voters go on without any one member; a slow leader hands over). The documented exceptions are slow reads and lossy client links.

**Trigger:** a rare fault of one machine: packets above 1,500 bytes from the leader are dropped, as after an MTU mismatch on its port. Heartbeats are smaller. Puts have 3,000 bytes.

**Expected:** the two healthy followers elect one of them. **Got:** no put succeeds for 60 s. Each append connection fails after 6 s with "Connection timed out", and is opened again. `xalog members` shows both followers as `catching_up`, 32 records behind. `transfer-leadership` is refused with exit status 4. After `kill -9` of the leader, the followers serve at once.

**Runs:** 4 of 4; control (the same fault on a follower) 0 of 4.

**Cause:** `check_leader_health` (`xalog-replication/src/control/leader_health.rs:137`) tests only whether heartbeats are answered. Waiting for a write quorum is `LogPhase::Waiting` (`replicator.rs:240`), which has no timeout (`leader_health.rs:198`), and delays are measured on heartbeats.

**Suggested fix:** step down if no write quorum has confirmed a sent batch for some seconds while the followers are an election quorum. Rank that member last, because its longer log would win the next election.

**Test:** [`reproductions/groups/leader-without-appends-stays`](../../reproductions/groups/leader-without-appends-stays/run), which is expected to fail.

The promises:

- (a) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (b) A leader whose delay exceeds three times that of most voters plus 5 ms, or that most client hosts cannot reach, hands over after about 3 s, unless only its reads are slow or only its client links lose some packets.
