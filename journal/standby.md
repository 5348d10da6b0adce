# Continuous replay, and what a failover costs

Promoting a mirror under load took 1.3 to 1.7 s for the replay alone. A failover has 1 s, of which detection takes 0.4 s.

All figures are from four 8-core AMD EPYC VMs on a shared host: three members and a generator. A sync takes 0.3 ms and a round trip 1.8 ms, and one VM sends 378 MiB/s. The builds had no LTO. Runs lasted 10 to 40 s, so they rank options and no more. The host was noisy: runs without a fault had commit gaps of up to 140 ms. The workload is `failover.toml`, with 5,000 branches prepared on each store. "One store" is that file with one node and uniform keys.

## The design

A standby is a restart in progress: a decoded checkpoint and the replay of the tail after it. A replay reads no table and writes no file, so the only question is what happens when the next checkpoint arrives.

| Option | Result |
|---|---|
| Start a new replay after each installation | Not built. A leader that fails just then leaves the whole tail to replay. |
| Keep the old replay's tables and segments until the new one has caught up | Not built. The follower would stop being a physical copy. |
| Rebase the running replay by dropping the memtable entries before the checkpoint | Not built. It replays each record once, but must also move the branches that the cleaner relocated and split the segments' usage, in code that no restart runs. |
| **Replay the new checkpoint's bytes before it is installed** | Chosen. One of two replays always matches the directory. |

The price is that each record is replayed at least twice: 28% of a core at 86,000 bookings/s. It also delays each installation, by 0.2 s at 25,000/s and by up to 3 s at the peak, which lengthens the next tail.

The follower hands its open log to the engine. An ordinary open would evict the last segment, read it to find its end, and delete the files that wait to be recycled. Locks are restored at promotion. A replay stops at a memtable of 72 MiB or half of the cache, whichever is more.

## With and without the standby

One store. The leader is killed every 12 s and restarted after 1.5 s. The build without the standby had a temporary switch. Each row is one run.

| Bookings/s | Standby | Tail, MB | Opening the engine, ms | Commit gap, ms |
|---|---|---|---|---|
| 20,000 | No | 16, 186, 571 | 35, 454, 1,567 | 549, 1,128, 2,047 |
| 20,000 | Yes | 61, 90, 49 | 10, 13, 10 | 461, 550, 468 |
| 40,000 | No | 168, 344, 242 | 415, 1,884, 801 | 912, 3,668, 1,313 |
| 40,000 | Yes | 178, 179, 638 | 27, 60, 80 | 591, 1,448, 1,540 |
| 60,000 | No | 350, 580, 168 | 878, 2,225, 738 | 1,745, 7,968, 3,588 |
| 60,000 | Yes | 337, 755, 1,294 | 27, 100, 1,093 | No report: my script ended the audit |

The 1,093 ms replayed 300 MB that the standby had not reached, probably because of its memory limit. The openings of 60 to 100 ms restored 11,000 to 19,000 branches.

## Other faults

| Stores, bookings/s | Fault | Commit gap, ms | Latency afterwards |
|---|---|---|---|
| Three, skewed, 6,000 | Kill | 471, 510, 543 | p99 is raised for 2, 2 and 5 s |
| Three, skewed, 6,000 | Rolling restart, the two leaders | 101, 123 | Raised for 1 to 2 s |
| Three, skewed, 6,000 | Transfer | 73, 75, 175 | Raised for 1 to 2 s |
| One, 20,000 | Pause for 1.5 s | 623, 786, 1,119 | Seconds, from the second on |
| One, 20,000 | Transfer | 164, 231, 252 | Up to 5 s from the second on, with further gaps of up to 739 ms |
| The same, repeated | Transfer | 123, 72, 87 | At most 375 ms. I did not find why the two runs differ |
| One, 25,000 | Transfer | 125, 78, 69 | Too noisy to tell |
| One, 40,000 | Pause for 1.5 s | 604, 1,716, 1,246 | The backlog never drained |
| One, 40,000 | Rolling restart | Under 98, 107, 806 | 9 s of backlog after the third |

At 40,000/s, 223,024 bookings failed or never started in the run with kills and 89,055 in that with pauses. The run without the standby drained its backlog, and lost 164. No booking failed in the other runs of this table, or at 20,000/s.

**What remains.**

- A member that has returned is admitted while it still lags. If the leader fails then, the next one must catch it up before the first commit, which took 0.7 to 1.1 s.
- A returning member's snapshot runs at full speed beside the log, for up to 16 s.
- Closed loop with 4,096 in flight, in alternating runs of 10 s, one node commits 129,573, 150,157 and 132,311 bookings/s, and a group 86,143, 80,673 and 93,832: **63%, against a target of 80%**. Over 30 s the group commits 71,263. The leader sent about 330 MB/s, near this network's limit, so the runs say little about a faster one.

## Faults that the measurements found

These were fixed together, so none has a gain of its own on record.

| Observation | Cause and change |
|---|---|
| After three of three transfers the old leader needed a snapshot | The vote overtook the last batches. The leader now stops writing and waits for the successor's confirmation. None of nine later transfers, at up to 40,000/s, needed one. A limit of 100 ms for that wait was too short at 60,000/s: both followers then needed snapshots, and the store stopped for 2.3 s. |
| An installation, which delays a vote, takes up to 210 ms | A transfer waits for it, and holds the next off. |
| Inherited tails exceed the 240 MiB at which new branches stop | They no longer count as a backlog. |
| A restarted member was still behind 3 s after its snapshot | Batches from the disk were sent one chunk for each round trip. They are pipelined. |
| 32 to 50 planned rollbacks in a run stayed pending | The coordinator resends them to the next leader. |
| A booking that only read ended with an unknown outcome | The response with its final vote was lost. The commit now goes on. |

My first definition of a commit gap ignored every booking that had started before the gap. Under a backlog it reported the latency as a series of gaps.

## Chaos runs with groups

A TCP relay in front of each member holds the bytes of a partitioned link. It identifies the caller through `/proc`, so it needs no root, unlike packet filters; it does not reproduce TCP's retransmission backoff.

Four runs with 1,800 faults and 2.1 million requests pass. One of them passed only when its saved history was checked again, after the correction of the checker below.

| Where | Finding |
|---|---|
| Product | An elected member without a checkpoint began its rebuild at a cleaned segment, and exited. |
| Product | A member that was killed during an installation could not start without `index/`. |
| Harness | A client followed a `NOT_LEADER` hint past the recording proxy. |
| Checker | After a lost decision log, nobody repeats a commit whose response was lost. A branch that put no value then seemed to have no outcome. |

The checker also accepts a `LOCK_CONFLICT` from a replaced leader for a branch that its successor has decided. I added that exception by argument, not after a failure.

Two planted bugs tested the run itself. A leader that does not wait for a follower was caught in the first run. A missing read barrier survived 40 partitions and pauses, because every client leaves a replaced leader at once. With two readers pinned to each member, the same faults produced one stale read.
