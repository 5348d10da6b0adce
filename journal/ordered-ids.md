# What a node needs for JVMs without a disk

A JVM runs the one-sync protocol with no log, and may never return. That needs three things of a node: a rename, a bound on what dead JVMs leave, and cheap polls. [The protocol](../docs/protocol.md#renaming-a-branch) has the rules.

All times here are from a 32-core AMD EPYC VM with a sync of about 1 ms, at a load average of 40 to 90 from other work. They rank options and no more.

## The rename

A branch starts before it is known whether the manager will call `prepare`. If it does, no resolver may decide the branch, and no owner may release it. So the vote takes the manager's XID.

The hard case is a repeated `Prepare`. The new XID is prepared, but is that this branch's vote?

| Option | Result |
|---|---|
| The old XID leaves no record | Wrong. After a crash has taken the branch, another user's vote under the new XID passes for its own |
| The prepare record has both XIDs | Right, but it changes that record and the checkpoint, and a rollback of the old XID still looks like success |
| The outcome "renamed", logged before the vote | Wrong in the same way as the first, if a crash keeps only that record |
| **The outcome "renamed", logged after the vote** | Chosen. It costs one small record, which the owner releases |

`model/rename.pml` fails for both wrong options. The lock table changes the holder in place, so that `blocking_xid` names an XID that `Recover` lists.

## The watermark

Each dead JVM leaves a released range and a few outcomes, and 250,000 ranges gave `OVERLOADED`.

- **A format ID of its own.** Under `xal2`, the random IDs of Rust coordinators would lie between the times, and the expired IDs would be no single range. A Rust resolver therefore polls two format IDs.
- **It is stored as a released range** that starts at the empty ID. The log, checkpoints, the cleaner, rebuilds and followers then need no change. A manifest property would need its own replication.
- **"Expired" is a third answer.** In `model/one_sync.pml`, answering "no record" or "released" splits a transaction. The model's first run also failed for an answer that did not wait for the sync; that is now a mutation.
- **Age alone is no bound.** A day of retention is too short for a single JVM that dies on a Friday, and 30 days are 360,000 ranges for 500 JVMs. So the count advances it too.
- **`clock - retention` was the first guess.** One forward step would then refuse every JVM until that time had come, because the watermark never retreats, and a long outage would expire the evidence just when it is needed. So it advances by running time.
- **The first watermark** was at first bounded by the newest ID seen. A test showed that it then lags by a whole retention on an idle store. It is now that ID's time plus the monotonic time since.
- **An outcome expires only if its decision is below the watermark too.** Otherwise a branch that is decided late would lose its outcome at once, before its siblings have it.

Left open: if a node and a JVM both have a clock far ahead at the first watermark, the store refuses ordered IDs until then, and no command resets it.

### 300,000 JVMs

One real node with default options, an optimized build without LTO, and 250 owners a second on one connection. Each commits twice and releases once; the latency covers all three requests. No request was refused.

```sh
XALOG_BINARY=$PWD/target/release/xalog cargo test -p xalog --test end_to_end many_jvms -- --ignored --nocapture
```

| Owners | Ranges | Resident MB | Log MB | Index MB | Median ms | p99 ms |
|---|---|---|---|---|---|---|
| 30,000 | 30,000 | 48 | 33 | 1.4 | 5.1 | 21 |
| 90,000 | 39,804 | 61 | 36 | 2.0 | 5.0 | 20 |
| 150,000 | 37,077 | 51 | 35 | 1.8 | 5.8 | 41 |
| 210,000 | 37,424 | 61 | 34 | 2.1 | 8.8 | 26 |
| 300,000 | 39,618 | 52 | 36 | 2.2 | 3.6 | 21 |

The ranges are the limit of 25,000 plus those of the last minute. On the simulated disk, `three_hundred_thousand_owners_use_bounded_space` stays at 24 to 25 MB from the 50,000th owner on.

## Polls

Beside 5,000 votes that no resolver can finish, 500 JVMs would each list them, and ask every participant about each: millions of requests for each round of polls.

| Option | Why not |
|---|---|
| Backoff in each resolver | It divides the load by a constant, and delays the takeover |
| A lease on each listed branch | A resolver that lacks a participant takes the lease from one that has it |
| The node tells a resolver when to poll again | If the others die, the survivor sleeps past the 5 s |
| **One listing for all resolvers that reach the same stores** | Chosen. The node keeps one entry for each group |

Only the last was built. The node's CPU time in 20 s, with Rust resolvers that each poll every 0.67 s, from the command above:

| 500 connections | CPU time |
|---|---|
| Idle | 2.5 s |
| Polling | 4.1 s |
| Polling beside 5,000 votes whose sibling is unconfigured | 4.7 s |

No engine function is among the first 25 of the profile. The time goes to about 2,200 wake-ups a second, and an idle connection has most of them too, for the node's pings. Resolvers with different sets of stores share nothing.

## The simulation

Two of eleven planted bugs survived the first 30,000 schedules: "no record" for an expired XID, and an older one, a release that counts as a rollback. Resolvers finished nearly every vote before it could expire, and a fixed listing interval of 250 ms had made them too slow to race with an owner.

The interval now follows `min_age_ms`, the resolvers pause after the owner's death, and the owner's recovery repeats. Votes beside an expired sibling rose from 11 to 73 in 503 seeds, and all eleven bugs are caught by seed 115.
