# The baseline

The tag `baseline` is commit `684f0cc`: the first on which the demo passed, `fleet.toml` ran on 40 node processes in
both modes with a passing audit, and real-process tests covered each promise. It already has the on-disk index,
checkpoints and the cleaner, because the log format could not be designed without them. It has had no tuning.

Three runs on an otherwise idle 32-core AMD EPYC VM, 6 s each. An append and sync took 202 to 421 µs. The VM's host was
busy during the third run.

| Load | Bookings/s | p99, ms | Node CPU per booking, µs |
|---|---|---|---|
| `single-node.toml`, 1 client | 787, 812, 626 | 2.0, 1.7, 3.0 | 534, 481, 663 |
| 448 clients | 86,152, 96,415, 59,544 | 12.6, 10.1, 15.7 | 63, 56, 74 |
| 1,536 clients | 109,391, 112,207, 91,342 | 27.6, 27.5, 32.8 | 61, 58, 68 |
| `fleet.toml`, 30,000/s offered | 14,225, 14,200, 7,758 | 9,568, 9,503, 11,600 | 1,144, 1,091, 1,506 |

The fleet collapses: more than 70,000 bookings of each run failed or never started. [hot-path.md](hot-path.md) explains why.

Stores that this commit wrote do not open in later ones: a field of the sealed segments' summary was removed before format version 1 was released.
