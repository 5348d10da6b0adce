# The final check of 0.3.0

## Problem

Earlier checks each left something out. `recordcheck` has no JVM and no TLS, the [JTA record check](jta-record-check.md) had small stores and no lost disk, and no recorded history had a snapshot or a feed. The checker here was a model that wrote none of xalog. It extended both recorders, ran them, and read each product commit after `0c0c2340`. Its own changes have had no second reader.

## The promises

*Go* is [`recordcheck`](../docs/testing.md#recordcheck), *JTA* the Java record check, and *archive* a temporary script that compares rows.

| Promise | Record | Reported as |
|---|---|---|
| A prepared branch survives, is listed, and is never decided by the node | Go | `PreparedBranchLost`, `NotListed`, `CommittedWithoutRequest`, `RolledBackWithoutRequest` |
| A decision covers all writes, and a crash rolls back active branches | Go, JTA | `NotLinearizable`, `SPLIT`, `FALSE_ROLLBACK` |
| Undecided writes are invisible and locked, and other keys stay available | Go, JTA | `LockConflictMissed`, `UnrelatedHolder`, `FinishedHolder`, `UNCOMMITTED_READ` |
| Decisions are idempotent | Go | `TwoOutcomes`, `OutcomeLost`, `UnexpectedAnswer` |
| A commit is durable and visible | Go, JTA | `NotLinearizable`, `LOST` |
| Transactions are strictly serializable across stores, and counters are sums | JTA | `NOT_SERIALIZABLE`, `WRONG_COUNTER` |
| One resource, with or without a disk: the outcome is true or unknown, and never repeated | JTA | `SPLIT`, `FALSE_ROLLBACK`, `REPEATED`, `IN_DOUBT` |
| Orphans are finished within 5 s | JTA | A printed time, which no check asserts |
| Groups of 1 to 5 fail over and change members without an operator; an old or empty disk catches up first | Go; JTA for three voters | All of the above, `KnownPointMissing`, `NoProgress` |
| `log/` alone gives the same store | Go | The audit after `index/` is deleted |
| A last-committed read is current, or flagged and one version behind at most | JTA, new | `NOT_SERIALIZABLE`, `STALE_READ` |
| A fleet snapshot has each booking whole, none that is later or rolled back, and every acknowledged one unless flagged | JTA, new | `SPLIT_SNAPSHOT`, `UNCOMMITTED_READ`, `STALE_READ`, `WRONG_COUNTER` |
| A feed has exactly the commits that its snapshot lacks, once, whole and in order, from any member | JTA, new | `WRONG_FEED` |
| A revocation splits no booking and leaves no lock | JTA | `SPLIT`, `IN_DOUBT` |
| An export in log order, a scan in key order and a restore of the latest time have the same rows | Archive | Different hashes |

## The production shape

`run-production-shape` runs three groups of three with mutual TLS and access rules. Each member has a loop volume, 0.8 GB of rows and a memory limit of 192 MiB, and its cleaner runs. Three JVMs use Narayana and three Atomikos: one each without a disk, with a disposable one, and with one resource for each store and PostgreSQL. Half of the keys are skewed, and the others cold values of 4 kB, each of which is verified. Two threads take fleet snapshots and read the feeds from their positions. One consumer for each store reads the whole run, and moves between members.

Four faults overlap. The new ones cut a member off from its peers but not from its clients, empty its disk, or return it with an old disk to a member that has missed the latest commits.

## The checkers can fail

Real processes ran with one planted bug each.

| Planted bug | JTA | Go |
|---|---|---|
| The feed omits the increments that its snapshot shows | 22 `WRONG_FEED` | |
| The feed repeats a branch that its snapshot shows | 109 `WRONG_FEED` | |
| A snapshot ignores a sibling's commit | 110 violations; `SPLIT_SNAPSHOT` | |
| A last-committed read lacks its flag | `NOT_SERIALIZABLE` | |
| A member with an old disk counts in an election | The run fails with `HISTORY_DIVERGED` and `STALE_STORE` | |
| The leader awaits no follower | The run fails with `STALE_STORE` | `KnownPointMissing` |
| A deposed leader answers reads | **Survived** 20 faults | No stale read in 18 faults, only 8 wrong refusals. With the new fault, 39 `NotLinearizable` |
| The eight patches of the Java client | Seven caught; `reader-unlocks-early` survived two runs with 8 threads, and was caught in both with 32, which it now uses | |

Go also reported each of its five falsified histories.

**Both recorders were blind to stale reads.** Their clients waited on the old leader until it had stepped down, so nothing was committed on its successor while it still answered. Go's `resume-deposed` now keeps a leader paused until its successor has 200 commits. JTA still relies on that.

## Findings

| Lead | Result |
|---|---|
| Another application uses a series on a store without a claim | **It can split a booking,** if it forges the XID on purpose. [Open](bugs/unclaimed-series-accepts-foreign-vote.md), and now a stated assumption |
| Repair without a leader | Three and five voters passed 54 and 44 rounds of damage to every copy. Two voters [stopped in two of four runs](bugs/leader-of-two-keeps-damaged-segment.md). In the other two, reads got `DATA_CORRUPTED`, mostly where the checker had damaged one batch on both. That exceeds the assumption of one damaged disk, and no value was wrong |
| A feed from a fleet snapshot | No violation |
| An exception from a one-phase commit in a burst | Not reproduced. With 200 threads in each JVM, the only one besides `RollbackException` was `HeuristicMixedException`, which is the documented unknown outcome: 5 among 43,104 bookings, with no violation. The benchmark may have met that |

A burst of 300 threads exhausted PostgreSQL's connections, so its history was not checked. One of its operations failed with `DUPLICATE_XID`, whose cause was not examined.

Narayana's recovery logs `XA_HEURCOM` in these runs. It rolls back a branch that it listed before its commit, because the check sets `orphanSafetyInterval` to 1 s, and the store refuses.

## Runs

All used release builds without LTO, on a shared machine with a load average of 50 to 450, so the counts are no throughput. The volumes' images were in memory, except where stated. No checked history had a violation.

The final code is that of `f5a92045`. These ran side by side, Go for 300 s:

| Record | Faults | Committed | Also |
|---|---|---|---|
| JTA, production shape | 96 | 31,816 bookings | 354 unknown or unreported outcomes; 166 snapshots, 92 of them flagged; 127,720 commits from feeds; 12,209 last-committed reads, 24 of them flagged; at least 86 cleaned segments |
| Go, one voter | 340 | 146,146 branches | 1,143,061 requests |
| Go, two voters and a learner | 186 | 58,290 | 488,557 |
| Go, three voters | 167 | 44,286 | 367,523 |
| Go, three voters, 48 workers without think time | 123 | 193,106 | 1,633,174 |
| Go, five voters | 136 | 45,953 | 404,452 |
| Archive, two groups | 6 kills, with a paused archiver | | 681,302 equal rows |

With only lost JVMs, one at a time and on small stores, another 35,543 bookings had no violation. The keys stayed locked for at most 2.8 s in 20 losses. Beside three other faults, which include outages of a store, the maximum was 6.9 s, and 11.5 s in an earlier run.

| Other runs | Code | Faults | Committed |
|---|---|---|---|
| The five Go runs, with images on a disk | `f5a92045` | 400 | 55,318 |
| The five Go runs | `0c0c2340` | 290 | 164,946 |
| Go, four voters, with full and frozen volumes, damaged tables and I/O errors | `0c0c2340` | 47 | 36,848 |
| Go, one voter, with power losses, and with damage to its only copy | `5a446b4a` | Not counted | 221,725 |
| JTA, production shape, two runs | `0c0c2340` | 144 | 37,565 |

**Three runs gave no verdict.** In two of the production shape, with 160 faults on `0c0c2340` and 48 on `f5a92045` on a disk, the final read's 13 parallel scans exceeded a `--branch-memory` of 32 MiB. The second time one scan was refused for its whole minute of retries, presumably starved by the others. The read now scans one range of a store at a time. And one export of the archive's script ended at a slow leader's handover, so the script repeats it, as the error says.

Reading the commits after `0c0c2340` found no loss of durability, order or bounds.

## Not checked

- Rolling upgrades, backups, restores to an earlier time and the Rust coordinator's decisions. They have their own tests, [`check-upgrade`](release-checks.md) and [the check of restores](restore-check.md), which was not repeated.
- Access rules as refusals, beyond the one lead. The Python and Rust clients' snapshots and feeds, and feeds with a prefix.
- Membership changes and groups other than three beside JVMs, snapshots or TLS. Spring, an operator's decisions under JTA, and old decision logs.
- Torn sectors, which only the simulation has. Separate machines, skewed clocks, and stores of more than 1 GB.
- Production rates: the recorders reach hundreds of bookings a second under JTA, and a few thousand branches in Go.
- JTA checks the order of a snapshot's rows only for each key and booking, not that it includes everything that a shown booking has read.
