# Failover on separate machines

[Groups](failover.md) had been timed only with [process kills](standby.md). These runs add power losses, partitions and destroyed machines. No audit that completed and no history check found a wrong answer. Most timing targets were missed.

## Setup

Each member has its own AMD EPYC VM with 4 cores, or 8 in the 30-minute run, and the generator has one with 8. A sync takes 0.11 to 0.27 ms. Traffic goes through tunnels that use the VMs' cores, and a round trip took 1.7 to 1.8 ms when measured once. **The hosts were shared with up to 160 other VMs, and some members lost 10 to 25% of their CPU time to steal.** The builds have no LTO. The leader losses and history checks ran on 3887ceb with the change of 8c058d2, and the rest on 527c535.

The workloads are `failover.toml` with one store, **uniform keys**, one generator process and 5,000 branches prepared. "Updates" replaces the insert with a third update, so that the data fits. That is easier than the target's skew. With skew 0.7 and 2,048 in flight, the hottest key was at its bound without any fault: 7,958 and 6,718 bookings/s, with 375 and 1,151 failed in 30 s.

```sh
xalog serve --data-directory D --listen 0.0.0.0:7420 --advertise a:7420 --peer b:7420 --peer c:7420 --allow-insecure
xalog bench --workload W --endpoints a:7420+b:7420+c:7420 --json --duration T --rate R    # peak: --concurrency 4096
xalog chaos --endpoints G1,G2 --rate 100000 --coordinators 6 --duration T
java -jar xalog-benchmark.jar --endpoints=G1,G2 --jvms=4 --threads=N --rows=250000 --duration=T
```

## Loss of the leader

Updates at 17,500/s. I chose that as 70% of another group's peak, but this group's peak was 40,534/s afterwards, so it is **43%**. The leader lost power every 25 s, restarted after 6 s and took the leadership back 11 s later. p99 is normal from the first second under 118 ms, twice the run's median.

| Fault | Commit gap, ms | Seconds until p99 is normal |
|---|---|---|
| Power loss | 586, 529, 574, 630, 571, 672, 644, 517, 584, 593 | 3.2, 2.2, 3.2, 3.2, 2.2, 3.2, 3.2, 1.6, 2.2, 1.8 |
| Partition, then power loss | 521, 589, **1,424**, 556, 582, 622, 568, **1,546**, 474, 521 | 1.7, 3.2, 5.8, 1.6, 3.5, 3.1, 1.5, 4.1, 1.9, 2.5 |

None of 9.7 million bookings failed, and the audit passed.

- **1,424 ms.** The old leader had been slow for 8 s. The election began after 350 ms, but the other follower needed a snapshot, so serving began 570 ms after the vote, and the first commit came 490 ms later. I did not find why its log could not be extended.
- **1,546 ms.** The election began 1.3 s into the gap and took 52 ms until serving. This partition took 2.2 s to reach all machines, so the client was probably cut off before the followers.
- **Roofline.** Detection takes 350 to 400 ms, the election and opening 50 to 90 ms, and a booking 27 ms: about 0.5 s. At load fraction u, a gap g drains in g·u/(1−u), so p99 could be normal 1.0 s after the fault at 43% and 1.9 s at 70%. It takes 1 to 2 s longer. I have no profile of the new leader's first seconds.

**At 70%**, 28,400/s, one run had a fault about every 19 s, and a transfer back between them. None of 4.2 million bookings failed, and the audit passed.

| Fault | Commit gap, ms | Seconds until p99 is under 200 ms |
|---|---|---|
| Power loss | 607 | 1.5 |
| Kill | 468, 755, 664 | 1.5, 6.4, 7.4; the last two began in a transfer's backlog |
| Pause for 2 s, then kill | **1,165**, 559 | 4.5, 3.5 |

The 1,165 ms include 566 ms for replaying 159 MB that the standby had not reached. Two transfers to a member that still lagged cost 1,187 and 1,626 ms. In the second, that member exited just after its election with "cannot open the store: the log is closed". A promotion cancels the zero fill of a spare segment, and the follower had recorded that cancellation as a disk failure. A member that has just caught up has no file to recycle, so it is the most exposed. `a_follower_is_promoted_while_it_fills_a_spare_segment` failed with the same error and passes with the fix; I did not repeat the run.

**Under Narayana**, two stores with skew 0.7 shared three machines. That benchmark is a closed loop and holds no extra prepared branches. Neither run was at 70%. Both audits passed.

| Threads | Bookings/s | Faults | Longest gap, ms | p99 | Failed |
|---|---|---|---|---|---|
| 4 × 64 | 2,691 | Those of the first table; the first may have preceded the measurement | 1,478 | 1.5 s also between faults, so overloaded | 8,050 of 1.5 million; not attributed |
| 4 × 8 | 984 | One power loss, three kills, three pauses | 536 | About 45 ms; raised for one second each time | 0 |

## The backlog that never drains

The workload with inserts ran at 30,000/s, 70% of a peak of 42,770. The leader was killed once in each run of 50 s.

| The old leader | Next leader | Its steal | Bookings/s | Never started | Retries for each booking |
|---|---|---|---|---|---|
| Stays down | C | 11% | 19,558 | 446,898 | 0.02 |
| Returns after 1.5 s | C | 18% | 16,958 | 580,933 | 0.03 |
| Stays down | C | 20% | 16,288 | 629,326 | 0.04 |
| Returns | C | 18% | 14,542 | 703,823 | 0.05 |
| Stays down | B | Not read | 29,706 | 0 | 0.00 |
| Returns | C | 1% | 28,695 | 0 | 0.00 |

The third to fifth audits failed with `STALE_STORE`, because my script had already made the next run's store. The other three passed.

I had suspected the returning member's snapshot, retries or a hot key. None is necessary: the backlog grows without a returning member, on uniform keys, with few retries. **The new leader's capacity was below the offered rate.** With steal, C committed about 10,000/s; without, its peak was 37,380, and A's and B's 39,485 and 28,641. This is a correlation. Steal of 20% does not by itself explain a loss of 70%, and the earlier runs at 40,000/s did not record it. Nothing was changed for it.

A catch-up is a second cause. With three kills 12 s apart, the gaps were 514, 510 and 1,589 ms. Before the third, a member was admitted 7.2 s after its snapshot began, and 3.5 s later the next leader had to send it another. The leader then sent 160 to 190 MB/s instead of 130, at 85% CPU, and p99 stayed near 3 s for the last 19 s.

## Admitted, but lagging

Admission needs the tip that the leader had when the witness answered, which is seconds old under load. A rolling restart that trusted `/health` could therefore stop the next member too early.

| Option | Result |
|---|---|
| Admit the member later | Not built. If the leader died meanwhile, the group would have no quorum instead of a slow failover. |
| **Admit it as before, and report it later** | Chosen, 8c058d2. It is `joining` and `catching_up` until it has reached a tip from a heartbeat of the last three ticks. |

A unit test of the election covers it. I did not time a rolling restart that waits for it. An unplanned failover during a catch-up still waits for that catch-up.

## Planned transfers and restarts

| Run | Commit gap, ms |
|---|---|
| The 20 transfers between the losses above | 98, 91, 100, 81, 84, 84, 82, 137, 64, 140, 96, 412, 95, 171, 161, 128, 77, 98, 112, 118 |
| Nine transfers at 19,000/s | Up to 571 between and after them, while a member with steal led |
| A rolling restart, 15 s apart, which began in that backlog | 957: the next leader's follower needed a snapshot |
| The next rolling restart | None above 130 |

No booking failed. A transfer's floor is the 50 to 90 ms from the election to serving, plus one booking.

## A follower fails

Updates at 19,000/s for the first two rows and 17,500/s for the others, one try each. The figures are medians of each second's p99, in ms. No booking failed.

| Fault, for 20 to 25 s | Before any fault | During | The same time afterwards |
|---|---|---|---|
| Killed | 76 | 30 | 68 |
| Paused | 76 | 41 | 79 |
| Disk limited to 10 MiB/s and 100 IOPS | 104 | 88 | 129 |
| 50 ms of delay | 104 | 80 | Not computed |
| Link limited to 50 Mbit/s | 104 | 75 | 105 |

p99 falls without a follower, because the leader sends half as much.

## Destroyed machines and one-way partitions

Two stores shared three machines. `chaos` ran unthrottled, with its own faults on the coordinators and their streams.

| Faults | Result |
|---|---|
| Five one-way partitions of 8 s, which caused eight leader changes | 3,011,129 requests, no violation |
| Two machines destroyed in turn, and replaced by empty ones at the same addresses. Each led both stores. | 2,873,679 requests, no violation |

During the second run, a third store on those machines ran a closed loop of 2,048, at about 29,000 bookings/s. It lost its leader (a gap of 604 ms) and then a follower. The empty members were admitted after 4 and 12 s. No booking failed, and the audit passed.

## Steady state

Thirty minutes of updates at the peak, on 8 cores: **no election**, 83,172 bookings/s, p99 93 ms, 18,681 segments cleaned, none failed, and the audit passed. The longest commit gap was 955 ms, for which I have no cause, and the next 379 ms.

Alternating runs of 60 s, with the single node on the leader's machine:

| | One node | A group |
|---|---|---|
| Bookings/s, 4,096 in flight | 60,490, 63,709, 67,294 | 26,331, 28,417, 21,025 |
| One client's median time to the commit point, ms | 4.4, 5.1, 6.9 | 9.3, 7.4, 9.8 |

A group reaches **40%** of one node, against a target of 80%. It adds 2.3 to 4.9 ms to a sync, against a round trip of 1.7 ms that was measured later.

The leader's machine spends about 110 µs of CPU on a booking, and the single node's 57 µs. The difference comes with sending about 4 KB for each booking to the followers, the cleaner's output and the index included. That bounds four cores at 36,000/s; 80% would need 78 µs. On 8 cores the leader sent 271 MB/s, of the 396 that one VM can send. The machine was 27% idle, with 30% in the kernel, and the request threads used 2.9 cores. These runs say little about a network card that needs no CPU.

## A store larger than memory

`cold-steady-state.toml` has 8 GB of rows, and each member was limited to 1 GiB. Both open loops were overloaded throughout, and both audits passed.

| Leader | Offered | Connections | Bookings/s | Failed or never started |
|---|---|---|---|---|
| The first, just after loading; 30 s | 1,024 in flight | 4 | 16,792 | 0 |
| Promoted followers; two kills, with gaps of 1,178 and 1,190 ms | 11,750/s | 1 | 5,106 | 1,972,790 |
| A promoted follower; no fault | 8,000/s, up to 1,024 in flight | 1 | 4,960 | 568,481 |

I had suspected the promotion. **The cause is the connection count.** `xalog bench` chooses its coordinators by the generator's load, so the open loops had one connection. A connection [stays on one request thread](threading.md), and [cold reads](cold-reads.md) cost that thread about 180 µs for each booking.

The reproduction used 8-core VMs, 4.75 million rows (2 GB), `--cache-size 64MiB` and a limit of 448 MiB. Each row is one run on the same store. Only the run at 10,000/s has an audit; I interrupted the others. I did not repeat the 8 GB runs.

| Leader | Offered | Connections | Bookings/s | Disk reads for each |
|---|---|---|---|---|
| The first; 39 s, with cleaning in the last 15 | 1,024 in flight | 4 | 23,800 | 2.0 to 2.4 |
| Promoted by a transfer in that run; 27 s, from 5 s after it | 1,024 in flight | 4 | 20,300 | 2.5 to 2.7 |
| The same process; 21 s, with one request thread 98% busy | 14,000/s | **1** | **5,500** | 2.5 to 2.7 |
| Promoted; 130 s, three kills | 10,000/s, of which 1% roll back | 4 | 9,900 | 2.3 to 2.6 between kills |
| Promoted; 116 s, three kills | 14,000/s, up to 14,000 in flight | 8 | About 8,000 on two machines, 13,000 on the third | 3.4 to 4.6 |
| Promoted by a kill at the start; 94 s, nothing refused, 2% steal | 14,000/s, up to 1,024 in flight | 8 | 12,800 | 2.3 to 2.6 |

Between the first two rows the machine changed, and the cleaner's output rose from about 1 to 2 KB for each booking. The index cache was full in both. I have no cause for the difference between the second and the last row, which had the same machine, but four coordinators and one.

**After a leader's kill** at 10,000/s, which is half of a promoted leader's peak, the commit gaps were 545, 451 and 495 ms. p99 was normal after **5.8, 1.7 and 7.5 s**: under 116 ms, twice the run's median. The killed member restarted after 5 s, and its catch-up may have prolonged the first and the third. None of 1.3 million bookings failed, and the audit passed.

Only the documentation changed: the coordinator's options advised a second stream above 100,000 transactions a second. These remain:

- **One connection is limited to about 5,500 cold bookings/s**, while the other request threads idle. The coordinator's default is one for each node, and a Java client has one. Handing cold reads to other threads was not built.
- **Overload wastes disk reads.** In 15 s of the fifth row, the leader committed 117,628 branches, refused 201,001 as `OVERLOADED`, and made 472,029 disk reads. At 2.5 for each commit, that leaves 0.9 for each refusal, which agrees with `RWF_NOWAIT` starting the device read before admission. That machine also lost 10 to 19% to steal, so I do not know how much throughput the refusals cost.
- **The warm-up ignores the memory limit.** A promoted leader read its 3 GB log through 448 MiB: 31 to 69 KB for each booking in its first seconds, against 16 to 23 later. It skips logs above 4 GiB. I did not measure without it.
- With a limit of 256 MiB and the default cache of 256 MiB, which is below the documented sizing, the kernel killed two leaders in turn.
