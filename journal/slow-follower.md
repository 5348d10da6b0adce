# A slow follower

## Problem

Three members on 4 GiB ext4 loop devices hold 1.1 GB of rows, which 4,000 commits/s overwrite. For 120 s, one follower may write only half of the 44 MB/s that it wrote before. The other two are a write quorum, yet commits stopped. There were two causes:

- The cleaner waited for every follower without an error. The follower got an error only once space was urgent, and the cleaner's throttle stops writes before that.
- The follower's pins could keep as many bytes as the log has, and expired earlier only on a full volume. The leader's free space fell to 36 MB.

## Decision

The cleaner and the limits of writes follow the best write quorum. The store waits for another follower only to prevent the discard of its copy, and only until that follower is *lagging*. One predicate, `is_lagging`, defines that: the follower lacks batches that have left the leader's queue, or its file transfer has failed or is overdue. Overdue means 10 s with an exceeded cleaning budget, or 6 s without progress, while a write quorum keeps up without it. Free space is no longer part of that condition.

| Resource | A follower that is not lagging | A lagging minority |
|---|---|---|
| Cleaning | The cleaner waits for its budget only if the leader's segments do not fit beside its copy | No wait |
| Space | Limits writes if it has about as much as the best follower, as before | No limit |
| Pins | Up to the size of the log, as before | Each expires once it keeps more than the leader has free |

A follower in a catch-up is lagging, so the cleaner's separate predicate and the catch-up's watch of the budget were removed.

## Measurements

Optimized builds without LTO, on a shared machine with 32 cores, one virtual disk and a load average of about 35. Sync latency was not measured. The figures rank the options.

| Version | Seconds of 120 below half the rate | Lowest second |
|---|---|---|
| Before, one run | 10 | 0% |
| The cleaner waits only for a write quorum, with the limit on pins, one run | 3 | 0% |
| The decision above, four runs | 0, 0, 9 and 0 | 80%, 93%, 0% and 94% |

The target is no such second, and the third run missed it. Seven of its nine were in the last 17 s. Other work shared the disk, and there was no control run, so the cause is unknown. Repeat it on an idle machine, and record `xalog_throttles_total`.

The three seconds of the second row were consecutive, with over 1.4 GB free, at about the time at which the first run deleted its volumes from the same disk. Their cause was not established. The two parts of the change were not measured separately.

## What failed

Waiting only for a write quorum is the simplest rule, and the guess was that the limit on space would protect the other copy. It does not: `a_follower_with_slower_snapshots_than_the_other_keeps_its_copy` failed with transfers of 0.8 s. On those nearly full volumes the leader deleted a file that the transfer needed, and the catch-up then fitted only after a discard. The test also failed without the new limit on pins, and with the old condition for an overdue transfer.

## Costs and what remains

- On volumes without room for two copies, a follower that keeps up with the batches and finishes each transfer within 10 s still paces the cleaner. That preserves [its copy](bugs/healthy-follower-discards-its-copy.md). If it fills its volume before it is lagging, values can be refused until then.
- A follower that is slower than the load repeats its catch-up each time its pin expires, every 28 s in one run above. The group has two current copies meanwhile. A refill under load on a tight volume also restarts earlier than before; that was not measured.
- The cleaner no longer waits between the catch-up transfers of a new member, so it joins only once one transfer ends within its budget.

The tests are in `crates/xalog-simulation/tests/simulation/followers/slow_disk.rs`, and both fail without the change: `the_cleaner_does_not_wait_for_a_slow_follower_on_volumes_with_free_space` and `the_pin_of_a_lagging_follower_expires_before_the_leader_throttles_writes`.
