# A failover takes about 17 round trips to the distant voter

Status: open
Rank: 4
Scripts: core/distant-voter-slows-failover

**Found by:** a model tester, on real processes.

**Severity:** other promise.

**Promise:** promise (a) (docs/replication.md: another member serves about 0.5 s after the leader's failure, "later on an overloaded machine"). The page permits distant voters, and names no cost.

**Trigger:** plain use. Two voters are near each other, the third is 100 ms away, and the leader is killed. The group has TLS.

**Expected:** 0.4 s, plus a few round trips for the votes and the first batch.
**Got:** no commit for 2.0 to 2.7 s. With three voters that are all 20, 100 and 170 ms apart, a kill took 0.9, 2.3 to 2.6 and 3.4 to 3.8 s, and a planned handover 0.6, 2.0 and 3.2 s.

**Runs:** 2 of 2, with three kills each; control (0 ms) 0 of 1, with 0.4 s.

**Cause,** by reading: every step is serial, and the new leader has no data connection yet. After the vote and its confirmation, with one heartbeat in flight at a time, `Session::run` (`crates/xalog-replication/src/session.rs`) opens a gRPC connection with TLS, fetches the status and a space report, opens the connection for appends with TLS, fetches the status again, and only then sends the first batch.

**Tried:** opening the connection for appends concurrently with the session's handshake. A kill then took 1.7 to 2.0 s instead of 2.0 to 2.3, in two runs of three kills each, with debug builds on a loaded machine. The script still failed, and that connection would idle during a catch-up, so it was not kept.

**Left to try:** open both connections at the start of the campaign, and drop the first status call. State the remaining cost in round trips in the manual.

**Test:** Commit 4f113357 has the script `reproductions/core/distant-voter-slows-failover`, which depends on timing.

The promises:

- (a) Another member serves about 0.5 s after a leader's failure, later under overload or with a checkpoint above 32 MiB.
