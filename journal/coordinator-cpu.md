# The coordinator's CPU time

## Problem

On separate machines each coordinator's thread was saturated, at 45 to 49 µs a booking. Most of that was cache misses: for each response a hash table entry, a slot and a task's wake-up,
and then fields that had been allocated long before the transaction read them.

## The changes

| Change | Commit | Effect |
|---|---|---|
| Requests wait in a ring that their IDs index. The responses of one round trip go to one set, which wakes its transaction once. The transaction decodes a short response itself | `26ca340` | One coordinator committed a third more bookings a second. See below for its parts |
| Prefetching a booking's whole future, and the next lines of a send chunk | Removed in `e31b440` | Within the noise |
| A long response is decoded from its `Bytes` | `37a0321` | The first version decoded from a slice, which copied every row of a scan and cost the generator of `long-scans.toml` a third more |
| Six coordinators instead of four for 40 nodes at 30,000 bookings/s | `868fd2e` | Few requests share a write there, so four had no slack. p99 was lower in each of four pairs of runs |

One coordinator with 2,560 bookings in flight, three runs each on a shared 32-core AMD EPYC VM:

| Build | Generator CPU for a booking, µs |
|---|---|
| Before | 32.8, 25.1, 29.1 |
| After | 21.5, 21.2, 20.8 |
| Without decoding in the transaction | 27.5, 23.4, 25.9 |
| Without the waiter counters | 23.0, 21.6, 21.4 |
| Without the single wake-up | 22.1, 20.6, 22.1 |
| Without the prefetches | 20.3, 23.9, 20.8 |

Only the decoding is clearly beyond the noise.

With one node, the generator's CPU time fell from 16 to 17 µs a booking to 12.6 to 13.6, in single runs on a shared 32-core AMD EPYC VM. [measurements-0.1.0.md](measurements-0.1.0.md#nodes-on-separate-machines) has the release's figures.

On 40 separate machines, with every change to the node as well, the peak rose from 255,000, 281,000 and 280,000 bookings/s to 284,000, 320,000 and 322,000. **That is not a controlled comparison:**
the machines differed, and the later runs had 3,584 bookings in flight on each generator instead of 2,560. One later run at 2,560 reached only 265,000. The generator's CPU time fell from 45 to 49 µs a booking to 33 to 37.
