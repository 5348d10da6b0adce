# Independent generator processes, deadlines and counters in the benchmark

## Problem

The coordinators of one `xalog bench` process share their key queues. `hot-keys.toml` at 512 in flight gave 6,756 bookings/s from one process and 1,988 from 16,
so one process measures a protection that an external transaction manager lacks. Sixteen processes needed a hand-started cluster, a `--group`, and a load divided by hand.
The report also could not tell a quick refusal from a quick commit.

## Options

An option marked † was rejected by argument, and not built.

| Question | Chosen | Others |
|---|---|---|
| How processes merge their results | The existing group, through rows on the first node. The parent is a member | Pipes to the parent†: a second mechanism beside the one that several machines need |
| How a child gets its options | The parent's arguments, plus one JSON argument with the endpoints and the workload | Rebuilding each flag†: a new flag would silently not reach the children |
| Dividing the load | Thread indexes run across processes, so arrivals, clients and bursts divide as they do among threads | Rate and concurrency over N†: rounding changes the load, and the processes' arrivals coincide |
| Quick refusals | Goodput, and separate latencies for commits and refusals. `latency_ms` keeps its definition | Only `latency_ms`†: refusing everything would give the best percentiles |
| Stalled branches | Each holds an increment of its node's most popular counter | Only keys outside the workload†: no run would show a counter selling beside a branch in doubt |
| Whether a counter is a hot key | No, so the cold-key latency covers the bookings that share a busy counter | Yes†: almost no booking of `fleet-counters.toml` would be cold |

A held counter cannot be read, so the audit now decides the stalled branches before it scans. Group messages are split into chunks, because they hold two histograms for each second of the run.

## Runs

Only functional ones, in the test profile on 32 shared cores with a load average of 50 to 110 and syncs of 1 to 3 ms. Every audit passed.

`fleet-counters.toml` with 25,000 rows a node, interactive, from 16 processes at 2,000/s for 5 s, committed only 636/s. The first guess was the counters or the committed reads.
Alternating runs did not support it: `fleet.toml` gave 1,164 and 1,311/s, and `fleet-counters.toml` 1,936 and 962/s, while an uncontended lock was held for 84 to 283 ms. The machine was saturated.

## Limits

Each process starts its clock when its 10 ms poll sees the last member, so the seconds of the merged time series are offset by at least that interval's jitter.
The bounds of the benchmark's increments are never reached; the demo and the engine's tests cover selling out.
