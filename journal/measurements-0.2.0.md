# Measurements of counters, the lock policy and the one-sync commit

[docs/performance.md](../docs/performance.md) has the commands. None of the misses below has been profiled yet.

## One machine

A 32-core AMD EPYC VM that ran nothing else, with syncs of 0.19 to 0.37 ms. 890b57d and b9d097b alternated, and every audit passed. Bookings/s, with p99 in ms:

| Workload | 890b57d | b9d097b |
|---|---|---|
| `single-node.toml`, 15 s | 177,355 (12.0), 206,252 (9.0), 195,564 (9.9) | 191,549 (9.0), 202,581 (8.9), 204,676 (8.6) |
| Its node's CPU for a branch, µs | 27.8, 22.7, 23.0 | 27.4, 25.7, 25.3 |
| `hot-keys.toml`, one process, 8 s | 8,787, 8,625, 9,020 | 10,486, 11,352, 11,277 |
| The same from 16 processes | | 5,616, 6,664, 6,356 |
| `one-counter.toml`, 60 s | | 100,455, 116,498, 121,141 |
| `million-counters.toml`, 15 s | | 179,830, 153,373, 184,539 |
| `fleet.toml` at 30,000/s, 60 s: p99; p99 to the commit point | | 20.2, 25.2, 14.8; 12.0, 14.4, 8.7 |

- 16 processes reach 56% of one, against a goal of 90%.
- One counter reaches 65% of a million, against a goal of 80%, although the durations differ. Its node takes 44 to 51 µs of CPU for a booking, against 33 to 38. Our
  guess is the counter's mutex, which is held across two appends for each booking.
- The node's CPU for a branch is about a tenth higher in two of three pairs. The allocator changed between the builds.

Under Narayana at 4adad1f, alternating with PostgreSQL, with syncs of 0.34 to 0.43 ms:

| Workload | xalog | PostgreSQL |
|---|---|---|
| Zipf 0.7 | 9,622 (791), 10,022 (852), 11,948 (358) | 3,580 (676), 4,771 (569), 4,835 (510) |
| One sailing | 16,757 (25), 18,780 (25), 20,018 (26) | 178 (6,390), 173 (8,127), 167 (7,635) |

The first is 2.1 times PostgreSQL's median, with no lower p99; the goal is 3 times. The second is 109 times, but below the goal of 30,000/s.

## Forty machines

The table in the manual is of b9d097b's lock policy on 64c1acc, built without LTO. Its uniform peak of 250,000/s is below the 359,000/s that 890b57d reached on other
VMs of that size. The two did not alternate, so the cause is unknown. The run had 272,000 retries, so admission and the new memtable limit are the first suspects.

## Workloads that a model wrote without seeing the policy

Two runs of 20 s each, on 8-core VMs that held all 8 nodes and 8 generator processes, with a deadline of 1 s, before round 5 of [lock-policy.md](lock-policy.md).
p99 in ms; the goal is 25 ms at 6,000/s. Cold keys slowed as well, so we suspect the VMs' CPU, and the runs need repeating on a larger machine.

| Workload | 1,500/s | 3,000/s | 6,000/s |
|---|---|---|---|
| `disruption-rebooking.toml` | 5.9, 7.8 | 12, 14 | 73, 85 |
| `hub-port-transshipment.toml` | 5.6, 24 | 13, 46 | 1,004, 1,090 |
| `quote-and-book.toml` | 34, 81 | 64, 717 | 1,020, 1,131 |
| `sailing-cutoff-bursts.toml` | 53, 63 | 971, 1,032 | 1,507, 1,983 |

At 12,000/s, four of eight runs failed their audit with `OutcomeUnknown`, as did six of eight repetitions on a later build. A coordinator had given up on a node
that was silent for 200 ms, and no participant confirmed its rollback. From reading the code, another coordinator had taken the slow transaction over and fenced its
votes. The owner could then wait for its votes instead of reporting an unknown outcome.
