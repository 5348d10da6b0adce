# A member that cannot open new connections wins an election over its open ones, and the store stops until it is killed

Status: open
Rank: 3
Scripts: followup/leader-without-new-connections-stays

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a) and promise (b), docs/replication.md: three voters go on without any one member.

**Trigger:** a fault of one machine, such as a full connection-tracking table or a new firewall rule: its outgoing SYN packets are dropped, and its open connections work. As a follower it looks healthy. It then becomes the leader, here by `transfer-leadership`, which exits with 0.

**Expected:** it steps down, and the two healthy members serve.

**Got:** no put for 45 s. It stays `leading`, with both followers `unreachable`. A further `transfer-leadership` exits with 4. After `kill -9`, the others serve at once.

**Runs:** 3 of 3; 0 of 3 if the other follower leads (`--control`).

**Cause:** that of `leader-without-appends-stays`, with a more ordinary trigger. `check_leader_health` (`crates/xalog-replication/src/control/leader_health.rs:137`) tests only heartbeats, which use their old connections. Each session needs a new one. Here the leader has never served, so a timeout that starts with a sent batch would miss it.

**Suggested fix:** step down if no write quorum has a session for some seconds while heartbeats are answered, and rank that member last.

**Test:** [`reproductions/followup/leader-without-new-connections-stays`](../../reproductions/followup/leader-without-new-connections-stays/run), which is expected to fail.

The promises:

- (a) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (b) A leader is replaced after 0.4 s of missed heartbeats, 1 s of a stalled sync, at most 5 s of a stalled allocation, 5 s of a full volume while others have space, or 10 s of refusing work for a checkpoint; the last two double each time.
