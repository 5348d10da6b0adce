# A fleet restored to any second

## Problem

In a model's trial, recovering a lost site from one remote member of each store split 7 bookings. The [archive](archive.md) had every store's log, but `extract-backup` restored each store to its own position. Positions that are read one after another are no consistent cut, and the nodes' clocks give none either.

## The cut

A round reads each store's *start*, and the cut advances from there: if a transaction has a commit within the cut on any store, every other store's cut includes its vote, a read-only one too.

- **Atomic.** A commit within the cut brings all votes, and the plan commits those that are in doubt.
- **Closed under locked reads.** A write that a branch has read precedes that branch's vote in the same log.
- **No later record.** A vote's whole batch is durable before any commit is appended. So whatever is added precedes a record of some start, and thus the round's time and every later position.

Only the chosen options below were built.

### The horizon

The design bounded the cut by the *next* round. Each round now reads every position a second time, and archives up to that *horizon*.

| | The next round | A second read |
|---|---|---|
| The latest restorable round | The second newest | The newest |
| The last round before a gap | Is lost | Is restorable |
| Records that a plan keeps in memory | Up to the next complete round, which after an outage is hours | One round trip's, and 5 s at most |
| Calls to each leader in a round | One | Two |

### How far a plan reads

The design read every base and the whole log since, twice, on one machine. That is a terabyte a day for each busy store, by extrapolation. Instead each start has the sequence number of the store's oldest vote in doubt.

| Needed | Is found from |
|---|---|
| The branches in doubt | That sequence number |
| A commit whose vote is after a start | The round's own chunks |
| A sibling's commit | The last complete round whose horizon precedes the vote |
| A marked transaction's read-only votes | Its voters' points |

Only if one of those precedes a base does the plan download that base's index and tail. A plan for 3 GiB took 0.02 s. The cost is a walk through the prepared branches for each position, like that of `xalog status`.

### Decisions

The planner builds each store's answer to `GetTransaction` from the chunks and the base, and calls the rule of `xalog transaction`. Renames need no case: the vote is logged under its new XID. There is one difference. That rule follows an operator's commit, but only the manager's proves that every vote is within the cut. The design rolled the rest back, which splits the transaction for certain, so the plan asks.

## Replay

| Option | Verdict |
|---|---|
| Extract a backup, and restore that | Twice the space and the writes |
| Replay the log from the base's checkpoint | The memtable would hold a day's keys, and later records name sealed segments that the base lacks |
| **Serve the base to the ordinary transfer, append as a follower does, and rebuild the index** | Resumption, verification, timelines and side copies are those of a fleet backup. The rebuild reads the whole store again, even for a short log |

A base is therefore stored as its `Snapshot` and parts of 4 MiB, where it was a list of files.

## Clocks

A forward jump used to prune early, and to hold the archive's time in the future. Pruning now counts running time: each round adds the lesser of the clock's advance and its archiver's monotonic time. A step back of over 15 s starts a new run of rounds, and the search takes the newest run that has the time.

## Checks

`planner/model.rs` runs the real planner on seeded histories. 2,400 seeds gave 69,894 plans without a violation, with 13,965 advanced cuts. It catches all 15 planted bugs, the last at seed 129, so CI's 12 seeds catch only the common ones.

- It found [a wrong presumed abort](bugs/expired-sibling-on-same-store.md) in the shared rule. That rule also took one vote of a store for all of a marked transaction's branches there.
- One planted bug survived 240 seeds, because some other stalled transaction always made the scan start earlier. Runs of incomplete rounds exposed it.
- The model does not run the archiver. Without the second read, the test with real processes reported a split.
- That test first advanced no cut at all, because the starts were read within microseconds. One store is now 20 ms from the archiver.

| Real processes: two groups and a single node, clocks wrong by up to a day, a leader killed or paused every 2 s | |
|---|---|
| 200 restores to random points of 60 s, with 70,884 attempts of three kinds of manager and 33 faults | All passed. 293 of 600 cuts advanced. 2,081 transactions in doubt followed a sibling's commit, 46 committed by their votes, and 3,676 rolled back |
| The oldest booking that a lost site would lose, just before each of 64 rounds at the default interval, with 32 faults | Median 1.1 s, maximum 2.5 s |

Both ran in a debug build on a busy machine, with the archive in a directory. A bucket adds the time of two PUTs to the loss.

## Measurements

`benchmarks/restore/run 12`, three runs on an otherwise idle 32-core AMD EPYC VM with one ext4 disk, in a release build without LTO. The sync latency was not recorded. The loads are too short for a claim, and the one with the archiver always ran second, on a larger store.

| | Runs |
|---|---|
| Restore of 1.5 GiB of base and 1.5 GiB of chunks, uncached | 7.42, 7.47, 7.50 s, which is 427 to 443 MB/s |
| Its peak memory | 481, 471, 465 MiB. It was 408 MiB for 1.4 GiB |
| Peak branches/s without an archiver | 91,565, 89,400, 102,238 |
| With one, whose archive shares the three members' disk | 78,495, 81,504, 68,730 |

## Open

- The target for the archive's cost is 10% of the peak rate. On a shared disk it was 9 to 33%, and it is not measured with the archive elsewhere.
- A JVM's branches are imitated by Rust clients in these tests.
- A restore does not fall back to an older base if the newest is damaged.
