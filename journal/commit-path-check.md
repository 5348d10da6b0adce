# An independent check of the commit path

The checker is a model that wrote none of the changes after `24cc62ff`. It checked them against [the guarantees](../docs/guarantees.md) in about 45 minutes, on a busy machine. It found no lost vote or commit, and no wrong answer.

## Two new faults

A commit no longer needs the leader's sync. On a fast disk, a power loss almost never finds an acknowledged batch unsynced. So `recordcheck` now delays the start of `fdatasync` with `strace`:

- `slow-sync-then-power` delays one or more members by 5 ms to 5 s. Then the first, a subset or all lose power.
- `lose-fastest-copy` stalls every member but one follower. All lose power, and that follower returns with an old disk.

The planted bug makes a leader count itself before its sync: `confirm_batches(tip, follower_quorum_tip.max(Some(tip)))` in `replicator.rs`. With three voters:

| Faults | Result with the planted bug |
|---|---|
| `power`, `power-all`, `old-disk`, `older-disk`, `freeze`, `kill-then-power` | Missed, in two runs with 75 faults |
| `slow-sync-then-power` | Missed in 24 faults. An election after a restart needs all three voters, and so adopts even a single copy |
| `lose-fastest-copy` | `KnownPointMissing` at the first fault, in both runs |

The faults had two bugs of their own. The first version traced the wrong thread of a follower, because the thread that writes stderr is also named `log-writer`. The second left a surviving member stalled. That showed a limit, in the build with the planted bug: after the leader's restart, with one follower needing 10 s to store a promise, three voters elected nobody within 60 s. Two of three are faulty then, and it was not compared with `24cc62ff`.

## Runs

Optimized builds without LTO. Each `recordcheck` run had 10 workers for 90 to 150 s, on ext4 loop volumes whose images were in memory. Cells give commits and injected faults. No completed run had an anomaly.

| Voters | Faults | `9ad281b3`, with the first version of the faults | `2bf406fa` | `3004a6dd` | `ea0b5ecd` |
|---|---|---|---|---|---|
| 2 and a learner | Both new ones, `power-all`, old disks, membership changes | 31,265; 70 | 14,828; 41 | 23,275; 61 | 22,376; 42 |
| 3 | Both new ones | Not checked: the recorder ran out of space | 13,455; 35 | 20,542; 54 | 15,438; 28 |
| 3 | Freezes, partitions, old, empty and damaged disks, replacements and transfers, overlapped by `slow-sync-then-power` and `power-all` | 34,168; 65 | 20,681; 52 | 28,845; 71 | 20,973; 44 |
| 5 | Both new ones, splits, empty disks and replacements, overlapped by power losses and old disks | 30,894; 67 | 20,881; 45 | 28,257; 71 | 19,093; 43 |
| JTA record check | `--rounds 3 --power-loss --concurrent-faults 4`; committed bookings | 12,060 | 10,925 | 8,588 | 5,775, in two rounds |

The last three JTA runs include the two-phase commit with three syncs, under both managers.

Two more runs of 80 s had three voters of `3004a6dd`. From these on, half of `recordcheck`'s commits and releases set `defers_sync`.

- 32,000 preloaded keys under a memory limit of 330 MiB for the group, with transfers and `slow-sync-then-power`: 36,013 commits and 9 faults. One member at a time had up to 77 files open for direct reads.
- Volumes of 200 MB that were filled or emptied, with both new faults: 22,759 commits and 42 faults.

## Suspicions from the diffs

These were settled by reading, and not by a reproduction.

| Suspicion | Why it loses nothing |
|---|---|
| A rolled-back follower is readmitted without a commit that the leader has not synced | Readmission requires the sent tip |
| A membership change counts the leader for such a commit | It requires the sent tip, and counts the leader by its synced one |
| A follower discards a copy that is ahead of the leader's snapshot | The discard compares the two tips |
| A discarded copy elects a candidate that lacks its records | The vote counts only if the candidate's tip is as late |
| A backup lacks such a commit | It first waits for the local sync of the committed sequence |
| A leader's torn write of several batches is taken for damage | It records the write's start, as a follower does |
| A deferred commit is answered before its sync | The reply waits for the same watermark |

One sentence of the guarantees had become false: the response to a `Commit` with `responds_before_sync` shows an outcome that a crash can undo. The field has since been [removed](java-two-phase-cost.md#why-three-syncs-were-removed).

## Changed tests

The checker read the hunks that remove or change a line of a test, the simulation or a model, up to `ea0b5ecd`. It may have missed a check that only added lines relax. Those it read are as strict as before, except:

| Test | Finding |
|---|---|
| `a_follower_with_slow_snapshots_and_no_room_for_two_copies_delays_no_write` | It overwrote rows with their old value, so its audit could not detect a lost overwrite. Each pass now has its own value. It also permits the discard that its predecessor forbade. That is a real trade: a follower that restarts during the replacement cannot vote |
| `the_cleaner_leaves_a_slow_follower_behind_…` | It expects the same error up to 10 s later, which is the documented threshold. Its audit is unchanged |
| Three tests of the size of `log/` | They leave out the history, so they no longer bound the directory |
| The simulation's check of a failed backup | A crash of the leader now justifies the failure, which is right |
| `slow_start_ends_after_a_whole_period_of_normal_latency` | Removed with its mechanism, and not listed in [changed tests](changed-tests.md) |

## Not covered

- A loop volume drops unsynced writes, and these runs did nothing to tear or reorder them. That leaves the new batch headers to the simulation and the log's tests.
- No run aimed at a vote without a copy, or damaged every copy of a batch.
- The code of direct reads, of the detection of slow leaders and of refills without a pin was not reviewed.
- The JTA check has no slow disks and no operator.
