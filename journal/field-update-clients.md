# Field updates in the clients, the benchmarks and the checkers

The store has [field updates](field-updates.md). They help only if a booking sends them without a round trip of their own, and no client serializes them again.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| When Java sends an update | With the vote. No program relies on an immediate failure yet, and `execute` still gives one | At once, as a bounded `increment` does: one more round trip for each store |
| Ranged reads | Methods of their own, which refuse an empty list | An optional argument of `get`: an empty list would return the whole value, and Java's signature would change |
| A node of protocol version 1 | Each request is checked against the stream that carries it, also one that was queued during a failover | Refusing such a node at the handshake, which stops every other call during a rolling upgrade. One check for each client, which a failover outdates |
| The coordinator's key queue | Updates and ranged gets bypass it, as increments do | A shared entry for a ranged get: it would queue behind a writer of other bytes |
| PostgreSQL in the benchmark | No `--field-updates`. Its `UPDATE` already adds in place, and locks the row | |

Rust classified operations in four private `matches!` expressions, and the client's had no `Update`: a one-phase update whose response was lost would have been reported as "committed, but its results are lost". They are now exhaustive methods of `Operation`. Java's switches have no `default` any more.

## The history checker

Each 8-byte field is a counter of its own, so the rules for counters judge grants, failures and reads. A whole-row operation accesses every field, and a `Put` after a `Check` adds the differences. Counters added no edge to the dependency graph, so write skew on them went unnoticed; now their locking reads and increments do. Partly overlapping fields are left to the simulation.

Three wrong guesses:

- **That the row exists from the start.** The run's first scan, which checks for an empty store, precedes it.
- **That a lock conflict names a conflicting holder.** In one of about twenty runs, the node named a holder of other bytes. It looks for the name after the refusal, and falls back to any holder. The checker now requires a holder of the row, and any branch that conflicts.
- **That equal bounds suffice.** The planted bug `field-grant-ignores-undecided-deltas` passed three runs, because the holders' minimum of 0 hid it. The bounds now vary.

| Planted bug | Runs of 22 faults that found it |
|---|---|
| `field-grant-ignores-undecided-deltas` | 1 of 3 |
| `field-check-is-not-held` | 1 of 1 |
| `field-holder-shares-with-whole-row-read` | 1 of 1 |

Without a planted bug, the final checker passed ten runs, six of them on groups. `jta-check --snapshots` passed one round, in which half of the counters get field updates.

## Measurements

These short runs rank the options, and are no published figures. They had 8 cores of a machine whose other cores were overloaded, and a release build without LTO.

`benchmarks/fleet`, 4 groups on tmpfs, 1 ms between zones, 3 JVMs of 128 threads in a closed loop, 100,000 rows, 8 s after 20 s. Every audit passed.

| Bookings/s in each run | Exclusive | `--field-updates` |
|---|---|---|
| Uniform | 4,491; 6,303 | 5,066; 4,692 |
| Zipf 0.99 | 520; 781 | 5,284; 5,947 |
| Uniform, and one sailing in a fifth | 4,310; 3,928 | 3,906; 4,080 |

The cores are the limit, except for exclusive rows at Zipf 0.99, where hundreds of bookings also fail. Equal loads differ by up to 40% between runs, so the 70% that was the goal for skewed loads is met, but the rest is noise. The sailing is a counter in the exclusive workload, so it shares its lock there too.

`xalog-harness bench --rate 6000 --processes 8 --duration 20s`, which is 750 bookings/s for each of 8 single nodes on one busy disk. One run each, with a development build of the load generator. Every audit passed.

| Workload | Failed: exclusive; fields | Retries | p99, ms |
|---|---|---|---|
| `quote-and-book.toml` | 0; 0 | 17,664; 0 | 1,901; 109 |
| `sailing-cutoff-bursts.toml` | 29,043, which never started; 0 | 26,680; 4,800 | 6,750; 741 |

The remaining retries are no lock conflicts. In a repetition at 300 bookings/s on an overloaded machine, all 768 were the coordinator's own: a node had
[answered no probe](storm.md), so it rolled the attempt back. None of 720 logged slow requests of two further runs had waited for a lock.
