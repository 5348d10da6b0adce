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

## Release builds of 172a789 and 4f4dd4b

`cargo build --release`, on one 32-core AMD EPYC VM for each commit. The VMs ran nothing else, but their hosts had other tenants. Every audit passed.
Cells list the runs in order. Latencies are in ms, and CPU and idle sync times in µs. CPU is for a booking, as nodes + generator.

### Forty nodes, at 172a789

```sh
xalog bench --workload workloads/fleet.toml --rate 30000 --duration 120s
xalog bench --workload workloads/fleet.toml --rate 30000 --duration 30s --mode interactive
xalog bench --workload workloads/fleet-counters.toml --rate 30000 --duration 30s
roofline --workload workloads/fleet.toml --directory /tmp --rate 30000 --coordinators 6 --seconds 10
```

`roofline` had no LTO, and no sync interval because `bench` sets none.

| | One-shot | Interactive | Counters | `roofline` |
|---|---|---|---|---|
| Bookings/s | 29,421, 29,701, 29,699 | 29,897, 29,698, 29,708 | 29,693, 29,703, 29,696 | 30,000 in each |
| p50 | 64, 8.5, 8.1 | 44, 16.5, 12.7 | 10.6, 10.6, 9.2 | 5.6, 5.6, 5.2 |
| p99 | 8,356, 16.1, 15.7 | 7,373, 44.8, 28.8 | 22.8, 32.0, 17.9 | 10.3, 10.8, 10.0 |
| p50 to the commit point | 32, 4.2, 4.0 | 28, 10.3, 7.9 | 5.3, 5.2, 4.6 | |
| p99 to the commit point | 8,323, 9.2, 9.0 | 7,340, 32.3, 20.4 | 13.4, 18.7, 10.5 | |
| p99 on cold keys | 324, 15.8, 15.4 | 255, 39.4, 26.5 | 21.5, 30.3, 16.9 | |
| Failed | 12,910, 0, 0 | 0, 0, 0 | 0, 0, 0 | |
| CPU | 320 + 125, 315 + 162, 318 + 161 | 366 + 189, 383 + 225, 397 + 229 | 346 + 169, 347 + 168, 351 + 168 | |
| Sync | 268, 290, 265 | 328, 251, 254 | 346, 265, 235 | |

The vCPUs waited for the host for 1,501, 60 and 3 s in the three rounds of about 250 s. That steal time probably caused the first round's p99 of seconds, but it was not recorded for each run.

### The model's workloads, at 172a789

```sh
xalog bench --workload workloads/NAME.toml --rate 6000 --processes 8 --deadline 1s --duration 20s
```

No booking failed or was late. The bursts raise the second workload's mean offered rate to 7,800/s.

| Workload | Bookings/s | p99 | p99 on cold keys | Hottest key's updates/s | Its loaded bound | Sync |
|---|---|---|---|---|---|---|
| `quote-and-book` | 5,883, 5,883, 5,882 | 8.6, 7.6, 8.3 | 5.5, 5.2, 5.5 | 37 | 470, 481, 481 | 180, 290, 279 |
| `sailing-cutoff-bursts` | 7,569, 7,569, 7,568 | 6.9, 6.2, 6.8 | 5.0, 4.8, 5.2 | 71 | 474, 481, 453 | 198, 252, 231 |
| `hub-port-transshipment` | 5,939 in each | 8.2, 7.7, 6.4 | 6.4, 6.1, 5.4 | 102 | 477, 496, 504 | 209, 295, 241 |
| `disruption-rebooking` | 5,100 in each | 7.3, 6.6, 6.0 | 7.3, 6.5, 5.9 | 20 | 393, 417, 425 | 208, 303, 182 |

### Fleet backup, at 172a789

```sh
xalog bench-backup --nodes 40 --rate 30000 --rounds 20 --segment-size 8MiB --directory /var/tmp
```

A timeout of 78 s ended the run after 11 of the 20 rounds, whose audits passed. The pauses were 5.7, 4.1, 6.3, 4.8, 4.1, 3.6, 3.6, 6.0, 4.4, 3.8 and 4.9 ms.
A backup copied 210 to 481 MB in 1.4 to 2.4 s, at 29,961 to 30,019 bookings/s. A round's maximum booking latency was 150 to 297 ms.

### One node and hot keys, at 4f4dd4b

```sh
xalog bench --workload workloads/NAME.toml --node-cpus 0-7 --generator-cpus 8-30 --cache-size 8GiB \
    --coordinators 6 --concurrency 1024 --warm-up 7s --duration DURATION
xalog bench --workload workloads/hot-keys.toml --concurrency 512 --processes COUNT --duration 15s
```

| Workload | Duration | Bookings/s | p50 | p99 | p99.9 | Node CPU | Sync |
|---|---|---|---|---|---|---|---|
| `single-node` | 60 s | 209,441, 246,325, 240,401 | 4.0, 3.7, 3.8 | 14.5, 9.2, 10.5 | 179, 28, 30 | 27.1, 23.9, 24.2 | 270, 202, 269 |
| The same at 890b57d, alternating | 20 s | 193,120, 185,696, 184,249 | 5.0, 5.3, 5.2 | 10.6, 10.5, 11.5 | 25, 17, 30 | 25.4, 24.6, 24.0 | 284, 368, 317 |
| `one-counter` | 60 s | 115,760 | 8.5 | 16.6 | 26 | 45.2 | 218 |
| `million-counters` | 20 s | 175,156 | 5.4 | 12.8 | 25 | 37.0 | 301 |
| `hot-keys`, one process | 15 s | 5,756 | 6.6 | 1,065; cold keys 13.6 | 1,810 | 415 | 189 |
| `hot-keys`, 16 processes | 15 s | 2,285 | 17.0 | 1,638; cold keys 26.2 | 2,228 | 1,527 | 396 |

No booking failed. The two `hot-keys` runs are far below the earlier ones. They and the third `single-node` run had 171 s of steal time in 141 s, so the host is the likely cause,
but a regression is not excluded. The first `single-node` run, the counters and JTA had 215 s in 488 s; the other runs had under 1 s.

### JTA, at 4f4dd4b

```sh
ROUND_COUNT=1 WORKLOADS=skewed BACKENDS=xalog DURATION_SECONDS=60 WARMUP_SECONDS=15 benchmarks/jta/run DIRECTORY
```

| Workload | Store | Warm-up + duration, s | Bookings/s | p50 | p99 | Gave up | CPU in all processes | Sync |
|---|---|---|---|---|---|---|---|---|
| `skewed` | xalog | 15 + 60 | 14,017 | 9.0 | 363 | 2 | 1,228 | 439 |
| | PostgreSQL | 10 + 20 | 3,954 | 21.5 | 746 | 545 | 4,289 | 437 |
| `sailing` | xalog | 15 + 60 | 21,087 | 11.6 | 22.3 | 0 | 1,025 | 405 |
| | PostgreSQL | 3 + 20 | 152 | 1,139 | 8,159 | 18 | 19,930 | 365 |

Counters, hot keys and JTA ran once each. `bench-storage restart` and `storm` were not run.

## Hot keys and restarts at 6f77c22

An idle 32-core VM with syncs of 0.25 to 0.36 ms, without LTO. The slow hot-key runs above did not repeat.

| Run | Result |
|---|---|
| `hot-keys.toml`, one process, 8 s | 11,291, 10,896, 12,570/s; p99 444, 500, 438 ms |
| 16 processes, in alternation | 6,435, 6,877, 9,012/s; p99 655, 590, 414 ms |
| `bench-storage restart` | 108, 86, 90, 121 and 120 ms; p99 normal after 1.7 to 2.9 s. A run that our timeout ended before its audit had 129, 90, 88 and 80 |
| `storm`, 3 s | The last node served after 191 ms, and everything was resolved 171 ms later |
| `bench-backup`, 40 nodes at 30,000/s, the remaining 9 rounds | Pauses of 3.3 to 7.2 ms; every audit passed |
