# A leader that is slow, or that clients cannot reach

## The problem

Only a complete stall started an election. At 4,000 bookings/s, a leader with 100 write IOPS raised the median latency 46 times, and one that was stopped for 250 of every 270 ms raised it 811 times. One that only its peers could reach committed nothing, and passed every health check.

## The rules

`control/delays.rs` and `control/degradation.rs` have them. Both end in an ordinary transfer, so no guarantee depends on them.

1. **One signal.** A member's delay is the sum of its operations' squared durations, divided by the elapsed time. The operations are its log's syncs, its heartbeats to the fastest write quorum, and its waits for a CPU. A follower measures the same, so its delay predicts its leadership.
2. Heartbeats carry the second lowest (*sustained*) and the second highest (*peak*) delay of five periods of 400 ms. A member is slow if its sustained delay exceeds three times the peak delay of most other voters, plus 5 ms. When all slow down together, the peaks rise first.
3. After a heartbeat that took as long as a TCP retransmission, a member sends one about every 2 ms for 1 s. At 5% loss, 20 heartbeats a second would show one retransmission in that time, as a healthy link sometimes does.
4. **Clients** already poll the followers while their leader is silent. A follower counts the hosts that have done so for 1 s, and the leader those whose requests have arrived in the last 2 s. It yields to a follower that has had more for 1 s. No client changed.
5. Against flapping: a former leader announces the delay that it had, until a successor has been far faster for 4 s in a row. Time in which it writes no record does not count: in seed 41 of `--feed` on ca609678, each successor had no sync delay for 5 s, and the leadership moved four times in 30 s. While it is itself fast again, a successor with a similar delay stays. A member's further transfers need ever longer faults, and suspend its priority ever longer.

## Options

These were decided by argument; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| Compare with the other voters | Compare the commit latency with its own past | That rises under overload, or with slow followers, and says nothing about a successor. |
| Squared durations | A median or a mean | A throttled disk and a lossy link have fast operations between stalls. |
| Each member measures itself | Followers vote on the leader | It also names a slow follower. A leader that cannot act at all is replaced by the election timeout. |
| Count the clients' existing probes | A complaint field | It would need three new clients, and ignore the released ones. |
| Count hosts | Count connections | One process with many connections would outvote the others. The cost: clients behind one proxy are one host. |
| Move the leadership | Followers forward requests | It would also serve a minority, but sessions, presence and authorization belong to a connection. |

## Wrong guesses

| I assumed | Refuted by | Now |
|---|---|---|
| Late ticks show any lack of CPU | Beside 30 busy loops on its core, a leader committed a quarter of the load for 12.9 s, with ticks on time. The kernel favors a thread that mostly sleeps | Each request thread reports its run-queue wait from `schedstat`, less twice its run time |
| Equal caps on all disks give equal delays | With 100 IOPS on each, the leader had 42 to 68 ms and the followers 4 to 13, probably because they merge appends | Rule 5 ends it after one useless transfer |
| One low peak delay shows that a successor is faster | A short drop of the load erased the former leader's delay. Three of 5,000 simulated seeds held four or five elections in 30 s | It takes ten consecutive periods. None of 1,000 seeds that all end with slow members failed |
| A leader's delay shows a fault of its machine | When a zone [returned](fleet-under-narayana.md), six of ten leaders handed over as soon as their catch-ups had ended, for delays of 5 to 27 ms | Until 2 s after a catch-up, only 50 ms move the leadership, and a slow leader sends at an eighth of the base rate. [Measured below](#the-catch-up-rule) |

## Measurements

Three members shared six cores and a noisy disk, at a load average of 20 to 40, with 4,000 bookings/s and a build without LTO. Most rows are one run of about 15 s after the fault, so they show behavior, and no latency. Every audit passed.

| Fault | Result |
|---|---|
| The leader has 100 write IOPS | An election after 2.5 s. With a higher priority, it did not return |
| It is stopped for 250 of every 270 ms | The full rate from the third second |
| It loses 5% of the packets that it sends | An election after 2.4 and 3.2 s |
| It shares one core with 30 busy loops | An election after 1.5 s |
| All lose 5% | No election |
| All have 100 write IOPS | One election |
| The only client cannot reach it | No commit for about 3 s in Rust, 3.3 and 3.7 s in Java, and 3.1 s in Python |
| The same, beside an idle client on another host | No election in 9 s |

## When every member is slow at times

On [40 groups with stolen CPU time](fleet-under-narayana.md#larger-machines), 20 groups handed over 30 times in 3 minutes, for delays of 6 to 28 ms, 25 of them from the disk. Two groups did so four times, and three returned to a machine that had handed over before. A handover took 0.1 to 0.2 s.

We starved each member independently, in episodes of random length, by stopping it for 48% of every 160 ms. Three groups with different rules got the same signals at the same time, on tmpfs, at 1,000 bookings/s for 200 or 210 s. Every audit passed. The cells have handovers; p99 and p99.9 in ms. 641161fa has both variants, and 62d83766 removes them.

| Mean episode and interval | Today's rule | A delay below 50 ms must last 2 s longer | The delay times its duration must reach (150 ms)² | No handover |
|---|---|---|---|---|
| 2.5 s and 7 s | 5; 112, 172 | 0; 102, 129 | | 0; 103, 127 |
| | 6; 103, 131 | | 5; 105, 132 | 0; 105, 128 |
| 6 s and 14 s | 3; 119, 254 | 4; 125, 276 | | 0; 117, 163 |
| | 6; 112, 134 | | 4; 112, 135 | 0; 111, 132 |

So these handovers gain nothing and cost little: p99 is within 9% of a group that never hands over, and p99.9 was higher in two of four runs. The first variant helped only with episodes shorter than its wait. Both would replace a really slow leader up to 2 s later, so neither was kept.

## The catch-up rule

A follower returned empty at 1,500 bookings/s, and whichever member led was stopped for 70 of every 163 ms until it had caught up. That stands for the cost of sending on tunnels: without it, a leader on one saturated core had a delay of only 1 ms. Three runs each, on tmpfs.

| Voters | | Handovers | p99, ms | Catch-up, s |
|---|---|---|---|---|
| 5 | Without the rule | 1, 1, 1 | 124, 109, 112 | 8, 8, 7 |
| 5 | With it | 0, 0, 0 | 101, 108, 109 | 7, 7, 8 |
| 3 | Without the rule | 0, 0, 0 | 99, 102, 106 | 5, 5, 5 |
| 3 | With it | 0, 0, 0 | 659 on a busy host, 99, 108 | 6, 5, 5 |

A group of three cannot hand over during a catch-up anyway, and we did not reproduce the handovers just after one. The rule stays because it prevents a useless handover in every run with five voters. Its gain in latency is within the noise.

## Tests and limits

`control/tests/degradation.rs` has each cause for a leader, a follower and all members, and overload, bursts and priorities. The simulation's directed tests include the measurements. A fifth of its random group schedules end with 30 s of members that are slow while they lead, and allow three elections.

Slow reads, and loss on only the links to clients, are not measured. A route that becomes longer for good counts as a delay until the members restart. A preferred member that restarts on a lossy link may lead once before its delay is known.
