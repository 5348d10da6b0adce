# A leader's commit path

Commits without the leader's own sync were [removed again](bugs/last-leaders-disk-lacks-commits.md), so a leader now behaves like "Paced" below.

## Problem

Under Narayana, four groups with TLS held a p99 of 10 ms only at 3,000 bookings/s. A reply needed the leader's own sync, and no batch
was sent during one. So each slow sync of a leader delayed every request, and the locks of hot rows with them.

## Design

The log has two watermarks. *Committed* means that any write quorum has synced a record; replies and history points use it.
*Durable* adds the local sync. Checkpoints, cleaning and reads of files use that, as before. Backups, their cuts and
subscriptions first wait until the committed records are durable.

The next batch is sent once the last one is synced here or committed, by whichever thread learns that. The writer thread then
acts like a follower: it syncs all that has been sent, with a follower's [headers](../docs/log-format.md#batches). A leader no longer
syncs inline. A single node's path is the same as before.

The Spin model already let any quorum acknowledge. It now refutes a leader that counts before its sync, in a commit (`LEADER_SYNC`) and
in a change of the voters (`JOINT_LEADER_SYNC`). Both mutations were added after the code. The simulation's oracles use the committed sequence.

## Measurements

Each table is **one run** without LTO on an otherwise idle 32-core AMD EPYC VM with syncs of 0.33 to 0.46 ms. All members switched
variants every 200 ms, so each variant had 8 to 13 intervals, about 2 s in all. That ranks the options and no more: a booking's p99 is noisy, and
includes the backlog of the previous variant. All variants let a quorum of followers commit the batch that the leader is syncing.
"Paced" is otherwise the old path. The commit "Record the variants of a leader's commit path" has them in `benchmarks/commit-path.patch`.

Four JVMs ran Narayana against four groups with TLS at Zipf 0.7, and every audit passed. Cells are p50, p90 and p99 in ms.

| 8,000 bookings/s, twelve members on one disk | Prepare, in the leader | Booking | Leader's CPU per branch, µs |
|---|---|---|---|
| Paced by the leader's sync | 2.05, 3.2, 8.7 | 3.52, 6.2, 20 | 250 |
| And a short time slice for `mirror-log` | 1.96, 3.1, 5.5 | 3.44, 5.6, 16 | 248 |
| **And sent ahead** | 1.90, 2.9, 5.1 | 3.27, 5.1, 16 | 251 |
| And lockstep: no batch until the last is confirmed | 1.76, 2.6, 4.7 | 3.05, 4.7, 19 | 245 |
| Lockstep, with an inline sync when idle | 1.83, 2.7, 5.1 | 3.19, 5.1, 24 | 240 |
| Lockstep, and a commit's reply waits for the next reply | 1.80, 2.7, 6.8 | 3.12, 4.8, 13 | 245 |
| Lockstep and paced, with inline syncs | 1.79, 2.8, 5.7 | 3.31, 5.2, 13 | 232 |

To emulate a disk for each member, `fdatasync` became a sleep of 0.3 ms, with 2 to 12 ms more for 0.5% of the calls. That tail is an assumption.

| 12,000 bookings/s, emulated disks | Prepare | Booking | CPU |
|---|---|---|---|
| Paced | 1.31, 2.0, 9.1 | 2.55, 7.5, 21 | 207 |
| And a short time slice | 1.28, 2.1, 9.3 | 2.57, 8.0, 20 | 208 |
| **And sent ahead** | 1.25, 1.7, 4.0 | 2.36, 3.8, 13 | 212 |
| And lockstep | 1.22, 1.6, 3.5 | 2.31, 3.5, 11 | 204 |
| Lockstep and paced, with inline syncs | 1.24, 1.8, 7.9 | 2.55, 7.3, 20 | 181 |

| 8,000 bookings/s, one disk, `--threads 1` | Booking | CPU |
|---|---|---|
| Paced, with a short time slice | 3.88, 18.9, 71 | 165 |
| And sent ahead | 3.29, 14.2, 64 | 170 |
| And lockstep | 2.83, 4.5, 20 | 171 |
| Lockstep and paced, with inline syncs | 3.51, 8.6, 46 | 131 |

| One group without TLS, `xalog bench` | Paced: prepare; CPU | Sent ahead |
|---|---|---|
| 200 bookings/s | 0.70, 0.8, 1.1; 830 | 0.72, 0.9, 1.1; 946 |
| 22,500/s from 16 processes | 1.32, 2.2, 4.1; 177 | 1.18, 2.0, 3.9; 168 |
| Saturated, at 128,000/s over all variants | 2.42, 4.3, 7.6; 31 | 2.40, 4.3, 6.0; 33 |

## Choices

- **Sending ahead stays.** It halves the tail where disks stall independently. It costs an almost idle leader 14% more CPU time.
- **Lockstep is not built in.** Its 7% of the p50 come from the shared disk, and across zones it would add half a round trip on average.
- A leader that never syncs, as the bound of a lazy one, was no faster than lockstep in one run of 4 s each, with JVMs that were still compiling.
- The guess was that the hand-offs to the writer and `mirror-log` were the cost. Those threads take a fifth of the leader's CPU time. The request threads
  take 171 µs a branch in 1.9 wake-ups, and a single one takes 98 µs in 0.5. Moving connections onto as few threads as the load needs was thus the
  [next step](thread-packing.md).

The targets of 45 µs at 22,500/s and of a p99 of 10 ms at 15,000 bookings/s are missed. An idle prepare takes 0.72 ms without the client's round trip, against 0.7 with it.
