# A slow follower

## Problem

Three members on 4 GiB ext4 loop devices hold 1.1 GB of rows, which 4,000 commits/s overwrite. For 120 s, one follower may write only half of the 44 MB/s that it wrote before. The other two are a write quorum, yet commits stopped. There were two causes:

- The cleaner waited for every follower without an error. The follower got an error only once space was urgent, and the cleaner's throttle stops writes before that.
- The follower's pins could keep as many bytes as the log has, and expired earlier only on a full volume. The leader's free space fell to 36 MB.

## Decision

A minority never slows the majority. The cleaner and the limits of writes follow the best write quorum alone. One predicate, `can_spare_follower`, says that a write quorum confirms batches without a follower, and follows the cleaner at least as well. Such a follower's pins take only spare space, and its [catch-up is paced](refill.md). An expired pin fails no background transfer: it continues with a later snapshot.

### A vote without a copy

Without room for two copies, a follower that falls behind must discard its own. That ended its admission, so the leader's failure then stopped the group, which was the only reason to wait for it.

The process still knows its promise and how far its log had reached. So it votes, as an admitted voter, for a candidate whose own log is at least as late (`DISCARD_VOTE`). Its admission returns with the installation, which always reaches that tip. A restart ends both. Spin finds no violation for three voters and three epochs (340,000 states), a demotion and promotion (1,455,000) or five voters (723,000), and refutes the vote without the comparison in each.

The test of that failover found a second stop, which needs no discard. A new leader let a full follower discard only after a write quorum had confirmed a batch, which needed that follower. Only acknowledged batches are cleaned, so a cleaned segment that the follower lacks now proves that its copy is outdated.

### The earlier design

Commit fafc473c also waited for any follower without room for a second copy, until it was *lagging*: beyond the leader's queue, or with a transfer of over 10 s or a stall of 6 s. That took a case each for cleaning, space and pins, and such a follower paced the cleaner.

## Measurements

Optimized builds without LTO, on a shared machine with 32 cores, one virtual disk and a load average of about 35. Sync latency was not measured. The figures rank the options.

| Version | Seconds of 120 below half the rate | Lowest second |
|---|---|---|
| Before, one run | 10 | 0% |
| The cleaner waits only for a write quorum, with the limit on pins, one run | 3 | 0% |
| The earlier design, four runs | 0, 0, 9 and 0 | 80%, 93%, 0% and 94% |
| The decision above, three runs with the loop devices in memory | 0, 0 and 0 | 98%, 99% and 99% |

The target is no such second, and the earlier design's third run missed it. Seven of its nine were in the last 17 s. Other work shared the disk, and there was no control run, so the cause is unknown. The last row excludes that disk, so it does not show which of the two changes ended the pauses.

The three seconds of the second row were consecutive, with over 1.4 GB free, at about the time at which the first run deleted its volumes from the same disk. Their cause was not established. The two parts of the change were not measured separately.

## What failed

- The first attempt to wait only for a write quorum made a follower with transfers of 0.8 s discard its copy. It was abandoned until the discard cost no vote.
- `can_spare_follower` first required the others to be within their cleaning budgets. On half-live volumes of 2 MiB a healthy follower often is not, for a moment, so the slow one's pin escaped its limit and filled the leader. Writes took 16% longer in the simulation; with the comparison of the two followers, less than 5%.

## Costs

- A follower that is slower than the load repeats its catch-up for as long as the load lasts. The group has two complete copies meanwhile, and after the leader's failure commits wait for the rest of that catch-up.
- If that follower restarts during its discard and the leader fails too, the group waits for the leader, as with any two failures.

The tests are in `crates/xalog-simulation/tests/simulation/followers/`: `slow_disk.rs`, and in `space.rs` `a_follower_with_slow_snapshots_and_no_room_for_two_copies_delays_no_write` and `the_leader_may_fail_while_a_follower_replaces_its_copy`.
