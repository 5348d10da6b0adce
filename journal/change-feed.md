# The change feed

## Problem

In a model's trial as a user, an outbox relay that read by key missed 205 of 7,774 events, and one branch in doubt blocked it. The head segments have every commit in order, but the cleaner removes them within seconds, and a commit names only its prepare record, which may be six hours back.

## Retention

These options were compared by argument. Only the chosen ones were built.

| Where the history is | Verdict |
|---|---|
| A pin whose first segment advances | A pin is in memory. After a failover the new leader may also list a removed segment again, and the pin's expiry would then recycle a listed file |
| A second log of decoded changes | Writes each value twice, on every member |
| **The removed file, renamed with the time of its removal** | Chosen. It costs one rename, needs no metadata, and an expired file is recycled as before |

| Where an old prepare record is | Verdict |
|---|---|
| Keep the log from the oldest prepare | 75 GB for one stalled branch |
| Log the values again at a late commit | A decision would need their space on a full volume |
| Copy undecided records out of each expiring file | Reads the whole log on every member, and a member that was filled by a transfer never had the file |
| **Sealed segments with prepare records enter the history too** | Chosen. The cleaner already relocates the record while it is in doubt. Its last copy is removed after the commit, so expiry in the order of removal keeps it long enough |

The cost is that such a segment counts whole against `--history-size`. A sealed segment of format 3 lacks the manifest's property, so the commit of a branch that was relocated before the upgrade gives `HISTORY_EXPIRED`.

A member's history can have gaps, after a file transfer. Dropping what precedes a gap would be simpler, but a rolling restart would then erase the history of all three members. So files stay, "expired" is one member's answer, and the clients try the others.

## Reading

A reader pins nothing and the writer does not know of it. It verifies each batch by its tag, its checksum, its sequence numbers and the manifest's incarnations. A ring of recent batches in memory would save a read of the page cache, but would put work in the commit path and make catch-up a second code path.

A follower cannot tell from its log what a majority has until the next marker, or 32 batches later. A field in each append would still miss the last batch. The leader's heartbeat carries the position instead, which costs appends nothing and a follower's consumer one tick. Clients therefore return to the leader.

A fleet's snapshot shows branches whose commits are not in the cut, so the feed repeats them. Skipping those would be wrong for counters: another branch's commit in between logs a value that lacks their deltas.

## What the simulation found

- A deposed leader answered `HISTORY_DIVERGED` for its successor's position, in seed 24. The check of its leadership was `GetStoreInfo`, the one request that waits for no quorum. It is now `Recover`.
- A member exited in seed 362. Two expired files had the same removal time, because the history had been empty in between, and so got one name while they waited to be recycled. The seed passes with the fix. A directed test passed without it too, and was removed.
- Open: in seed 177 a leader refused a branch for the full volume of a follower that it had just removed.
- The first test of the free-space rule passed without that rule, because the full volume's expiry deleted the history too. It now checks the size after each round.

## Figures

`benchmarks/change-feed/run 8`, without LTO. Three members, the load and the consumer shared six cores and a busy disk, so these short runs only rank. A branch writes three rows of 400 bytes.

| Measure | Target | Result |
|---|---|---|
| Lag from the acknowledgement at 22,500 branches/s, on the leader | p99 10 ms | p50 1.6 ms, p99 4.8 ms, in one run |
| The same on a follower | | p50 30 ms, p99 55 ms |
| Catch-up of 485 MB, mostly the initial load's large commits, from the page cache | 200 MB/s | 576 MB/s |
| Peak branches/s without and with `xalog changes --json` on the same cores | Under 10% less | 63,300 and 46,800; 40,900 and 38,600; 63,400 and 44,400 |
| The same in runs of 4 s, with the consumer on other cores | Under 10% less | 62,200 and 65,000; 40,700 and 44,200; 33,700 and 39,600; 27,000 and 39,600 |

The disk's other users changed the peak rate by more than a factor of two, so the cost needs an idle machine. On shared cores the consumer itself is the likely cost; it has since lost an allocation for each binary value.

## What the history writes

A follower had written 94 MB/s with the history and 61 MB/s before it, so the guess was that it prevents recycling. Two groups ran `workloads/single-node.toml` side by side on a busy disk, in five rounds of 20 s at an offered 25,000 branches/s, once, without LTO. The table has `write_bytes` of `/proc/PID/io` in kB a branch, for the leader and a follower.

| Rounds | `--history-size=0` | Default | Increase |
|---|---|---|---|
| 2, while the history fills | 4.26, 4.32 | 5.01, 5.00 | 18%, 16% |
| 3 to 5, with a full history | 4.01, 4.14 | 4.35, 4.37 | 8%, 6% |

No file is recycled until the history is full, so short runs overstate its cost. The cause of the remainder was not isolated. A candidate is that an expired sealed segment is deleted instead of recycled. The cost in peak rate was not measured.

## A check under kills

A model ran eight Python writers against three members with TLS for 10 s, and killed each member once. The Python feed and `xalog changes` both had exactly the 4,951 acknowledged commits, in the same order, and none of 1,239 rolled-back writes. The run had no prepared branches.
