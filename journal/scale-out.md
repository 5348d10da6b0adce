# Forty nodes on separate machines

## Problem

The goals are 300,000 bookings/s at p99 of 10 ms, and 90% of linear from 10 nodes to 40. The first measurement missed both, and blamed the network's tunnels without proof.
[measurements-0.1.0.md](measurements-0.1.0.md#nodes-on-separate-machines) has the hardware and the release's figures. The sections up to [the send interval](#the-send-interval) are of `2a226f8`.

## The first measurement

Other VMs of the same kind, with default flags. The two measurements did not alternate, so their difference is not a measured gain of the code.

| Nodes | Generators | Load | Bookings/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 40 | 9 | 3,000/s | 2,969 | 8.8 | 34 |
| 40 | 9 | 30,000/s, two runs | 29,689; 29,701 | 17; 24 | 41; 77 |
| 40 | 9 | 90,000/s | 89,031 | 43 | 136 |
| 40 | 9 | 2,048 in flight each, four runs | 186,960; 152,343; 136,760; 139,019 | 66 to 81 | 709 to 1,327 |
| 40 | 16 | 1,536 in flight each, three runs | 102,236 to 114,479 | 70 to 86 | 2,114 to 2,916 |
| 10 | 4 | 2,048 in flight each, three runs | 52,983 to 59,222 | 78 to 108 | 561 to 758 |
| 40 | 9 | `fleet.toml`, 30,000/s, three runs | 29,635 to 29,677 | 19 to 21 | 82 to 131 |
| 40 | 9 | `fleet.toml`, 256 in flight each | 34,874 | 21 | 1,507 |
| 40 | 9 | 500 disk operations a second, 30,000/s | 29,717 | 138 | 211 |
| 40 | 9 | The same cap, 2,048 in flight each | 88,804 | 200 | 471 |

The medians were 69% of linear. When a node was killed in a closed loop, throughput fell to zero for two seconds.

## The guess about the tunnels was half right

An echo program with the same messages shows that the network forbids the latency goal, but not the throughput goal. Single runs on 40 nodes, with 1,400-byte prepares:

| Generators | Load | Bookings/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 12 | 2,048 in flight each | 555,810 | 38 | 207 |
| 12 | The same, sending at most every 5 ms | 914,003 | 26 | 62 |
| 12 | 8,192 in flight each | 965,958 | 87 | 297 |
| 4 | 8,192 in flight each | 328,206 | 94 | 221 |
| 12 | 300,000/s | 299,855 | 36 | 133 |
| 12 | The same, sending at most every 2 ms | 300,368 | 17 | 64 |
| 4 | 30,000/s | 30,034 | 14 | 30 |

A least interval between sends gains 64%, or halves the latency, because the tunnels pay for each packet. The coordinator has no such interval: it batches well only when its thread is saturated.
We expected it to allow more coordinators without more packets, and [built it later](#the-send-interval).

## Tuning

Single runs of 5 or 6 s on 40 nodes. The same settings vary by a factor of two with the slowest machine, so only large differences mean anything. Packets are a node's, in both directions.

| Generators × coordinators | In flight each | `--threads` | `--sync-interval` | `--cache-size` | Bookings/s | p99, ms | Packets/s |
|---|---|---|---|---|---|---|---|
| 8 × 1 | 3,072 | 1 | | | 216,060 | 255 | 2,800 |
| 10 × 1 | 3,072 | 1 | | 2GiB | 226,554 | 457 | 3,700 |
| 10 × 1 | 3,072 | 2 | | 2GiB | 208,241 | 436 | 3,100 |
| 10 × 1 | 4,096 | 1 | 10ms | 2GiB | 229,868 | 541 | 2,900 |
| 12 × 1 | 1,024 | 1 | | | 157,760 | 291 | 12,000 |
| 12 × 1 | 2,048 | 2 | | | 191,176 | 602 | 9,900 |
| 12 × 1 | 2,048 | 1 | | | 203,828 | 434 | 9,500 |
| 12 × 1 | 2,048 | 2 | 8ms | 2GiB | 214,898 | 457 | 8,800 |
| 12 × 1 | 3,072 | 1 | 10ms | 2GiB | 218,384 | 852 | 7,600 |
| 12 × 1 | 4,096 | 1 | | | 211,818 | 901 | 6,900 |
| 12 × 1 | 4,096 | 1 | 4ms | | 113,310 | 5,964 | 11,000 |
| 12 × 1 | 4,096 | 2 | 4ms | | 162,531 | 2,179 | 9,000 |
| 6 × 2 | 5,120 | 1 | | 2GiB | 251,372 | 395 | 5,600 |
| 6 × 2 | 7,168 | 1 | | 2GiB | 212,794 | 1,319 | 7,200 |
| 4 × 3 | 8,192 | 1 | | 2GiB | 244,167 | 383 | 5,300 |
| 7 × 2 | 6,144 | 1 | | 2GiB | 225,945 | 573 | 9,200 |
| 5 × 3 | 8,192 | 1 | | 2GiB | 239,723 | 737 | 9,400 |
| 3 × 5 | 12,288 | 1 | | 2GiB | 156,558 | 549 | 5,500 |
| 8 × 2 | 5,120 | 1 | | 2GiB | 155,450 | 1,892 | 14,500 |
| 4 × 4 | 8,192 | 1 | | 2GiB | 177,877 | 582 | 9,800 |
| 4 × 4 | 12,288 | 2 | | 2GiB | 247,731 | 623 | 7,100 |
| 12 × 2 | 2,048 | 2 | 4ms | | 130,624 | 1,057 | 16,300 |
| 12 × 2 | 2,048 | 1 | 4ms | 2GiB | 127,670 | 885 | 16,300 |
| 12 × 2 | 4,096 | 2 | 8ms | 2GiB | 96,040 | 4,686 | 15,500 |

Only the number of coordinators clearly matters. One request thread was 7 to 9% faster in two pairs, which is within the noise.

6 × 2 was chosen first, from its one good run, and then gave 117,000 to 223,000. 10 × 1 was then run three times while one machine was slow, and three times more when it no longer was.
10 × 1 gave 223,847, 241,215 and 245,248, and with the slow machine 85,416, 117,566 and 128,496. Ten nodes gave 76,908, 77,879 and 77,708. The second guess, that 10 × 1 would tolerate a slow machine better, was wrong.

For `fleet.toml` at 30,000/s, p50 and p99 were 15 and 65 ms with 12 generators, 22 and 57 with six, and 17 and 47 with 12 and default flags.

## Slow syncs

The first measurement took the capped disk for one whose every sync takes 3.3 ms, and could not explain a p50 of 138 ms. That figure is like a mean: a plain loop shows syncs of 0.3 ms, and a stall of up to 99 ms ten times a second.
A booking meets a stall in its prepare and again in its commit. `--sync-interval 10ms`, which was built for a shared disk, keeps a node just below the cap and lowers p50 from 144 to 25 ms.

## The send interval

A fixed interval would delay a lone client, so it has to follow some sign of load. The client measures the time from a write to the first response to it or to a later request.

| Rule | Result |
|---|---|
| Nagle's: write only while few writes are unanswered | Not built. Group commit answers in bursts, so most requests would wait a whole sync, and a decision could wait behind the lock waiter that it frees. |
| A quarter of the round trip | `fleet.toml`'s shape on one busy machine: p50 of 31.7 against 26.8 ms, for 5% less generator CPU (one pair). There the round trip is syncs, which larger writes do not shorten. |
| Half of what the round trip exceeds 10 ms by (`a2dea67`) | Below. |
| **The round trip minus 10 ms, at most 30 ms** (`b0b0645`) | Below. On the busy machine: p50 of 42, 35 and 26 against 51, 22 and 28 ms, which is noise. A quiet machine stays under the threshold. |

Single runs of 3 or 4 s on 40 nodes and 12 generators of 4 cores, while two nodes lost 0.4 and 0.5 cores to their hosts. The last three rows have a `max_queue_delay` of 250 ms, and the others of 50.

| Interval | In flight each | One coordinator each, bookings/s | Two |
|---|---|---|---|
| None | 2,560 | 227,442 | 168,196 |
| (Round trip − 10 ms) / 2 | 2,560 | 245,376 | 195,532 |
| Round trip / 2 | 2,560 | | 225,186 |
| (Round trip − 10 ms) / 2 | 3,584 | 249,193 | |
| Fixed 25 ms | 2,560 | 268,167 | |
| Fixed 30 ms | 3,584 | | 248,142 |

Longer was better each time, so we doubled the interval, and `max_queue_delay` with it. Then, with those two nodes replaced, alternately and on the same node binary:

| Generator | Bookings/s | p99, ms | Generator CPU per booking, µs | TCP segments/s on the median node |
|---|---|---|---|---|
| `311fc1d` | 204,549; 156,516; 132,002 | 737; 2,114; 2,474 | 60; 74; 81 | 27,000 to 39,000 |
| With [the window](overload.md) and the CPU changes below | 224,321; 236,186; 223,324 | 434; 590; 440 | 54; 52; 54 | 26,000 to 29,000 |
| **And the interval** | 254,725; 281,222; 279,688 | 516; 416; 387 | 49; 46; 45 | 16,000 to 19,000 |

The interval gains 14 to 25% by itself. `fleet.toml` at 30,000/s had a p50 and p99 of 12.7 and 45 ms, against 12.4 and 37 before (one pair).

**The guess that it would allow more coordinators was wrong.** Two on each generator gave 205,145. A rule that follows the round trip stops growing as soon as it has shortened the round trip, so 24 coordinators still send more
packets than 12. Fewer in flight, 1,792, gave 254,522. Not tried: an interval that follows a stream's bytes per write, or more generators with one coordinator each.

## The coordinator's CPU

The profile is flat, and nearly every entry is a cache miss: 3,000 bookings in flight do not fit in the 1 MiB L2 cache, and the L3 is shared with other tenants.

| Change | Share of the process's samples before | After |
|---|---|---|
| Key queues: one cache line for each shard, and plain loads of all of a booking's shards before the first lock | About 10% | About 4% |
| The transaction's state is boxed, so its future has 2,192 bytes instead of 4,072, and responses are stored compactly | `memmove`: 7.6% | 4.9% |
| A slab instead of a channel for each request | 6 to 7% | The same. The miss is in the slot, not the allocation. It stays because [silence detection](overload.md) needs it. |

They were not timed one by one. With the removal of each call's timer, on an otherwise idle 8-core VM with 40 nodes, one coordinator and 2,048 in flight, alternately:
28.1, 47.1 and 45.5 µs a booking before, and 27.4, 38.7 and 35.4 after. That is 2, 18 and 22% less; the host's load moved both.

What remains is spread over three wake-ups of a cold task, the responses' small allocations, and `writev`. Halving it would need a coordinator that processes arrays of transactions and not a task for each.
