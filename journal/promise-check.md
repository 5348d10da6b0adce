# The promise check

A model that wrote none of the checked code wrote this check, with its own client and checker in Python, outside the repository.
It shares only the `.proto` file with xalog. The same model wrote the two fixes below, and nobody else has reviewed them.

## What is promised, and what was checked

| Promise | Source | The history must not contain |
|---|---|---|
| A prepared branch survives, is listed, and is never decided by the node | Requirements | A later answer of unknown or active; a listing without it, with it twice or with another context; an outcome that nobody requested |
| A decision covers all writes; a crash rolls back active branches | Requirements | An uncommitted value; accounts that do not sum to 0; a token that works after a crash |
| Undecided writes are invisible and locked; other keys stay available | Requirements | An access within another branch's conflicting key or range lock; a conflict whose blocker is finished or has no such key |
| Decisions are idempotent | Requirements | Two outcomes; any answer but the outcome or `ALREADY_DECIDED` |
| Commits are durable and visible, to `read_committed` too; nothing is revealed before it is durable | guarantees.md | A key whose reads are not linearizable; a lost update; a missing own write |
| A counter is the sum of its commits and keeps its bounds; `CONDITION_FAILED` depends on no undecided write | contention.md | A read, grant or failure that no subset of the concurrent commits explains |
| Scans in both directions are ordered and complete | protocol.md | A wrong order, limit or `resume_key`. Each covered key counts as a read. |
| No `Execute` runs twice | guarantees.md | Two successes with one token |
| `log/` alone, or the mirrors alone, give the same store | guarantees.md, mirror.md | Any of the above, after the index or the node's directory is deleted |
| A branch in doubt survives cleaning and pins no log | Requirements | Most of the first ten segments, while 300 branches from the start are still in doubt |

Not checked: the coordinator and the Java client, dependency cycles over several keys or nodes, heuristic decisions, releases, sessions, conditional rollbacks,
full volumes, damaged files, old disks, promotion, partitions, backups, and the target scale.

Four nodes run side by side, with 0, 0, 1 and 2 mirrors, each process on its own ext4 loop volume, with segments of 1 MiB. Every 0.3 to 2 s of service, the node, a mirror or all of them
are killed, terminated, paused or lose power, or the node loses its index or directory. Three restarts in ten crash again within 150 ms. The volume does not tear sectors.
The machine was overloaded and the binary a debug build, so a node served only 300 to 1,100 requests a second.

| Code | Seconds; clients for each node | Requests | Commits | Faults; power losses among them | Violations |
|---|---|---|---|---|---|
| Before the fixes | 90; 32 | 114,890 | 13,143 | 152; 53 | 0 |
| With the fixes | 180; 128 | 326,814 | 26,717 | 239; 83 | 0 |
| `861c201`, with contention control | 100; 128 | 441,515 | 39,516 | 190; 68 | 0 |
| `4adad1f`, after the last fixes (seed 652042) | 100; 128 | 931,818 | 87,303 | 229; 82 | 0 |

The first trial reported one `DATA_CORRUPTED`, from a read that got `EIO` between the volume's shutdown and the kill. A real power loss has no such moment, so the checker accepts `EIO` there only.

**The checker can fail.** With `fsync` and `fdatasync` made no-ops, all four deployments failed: each had a process that exited with status 8, and one had by then lost prepared branches, outcomes, counters and rows.
It also reports each of 16 kinds of falsified responses under the expected rule.

## Two losses after a replacement

The simulation's random operator commands reported "serves without the acknowledged" in seeds 9001664 and 9002572. Any change of the workload shifts the seeds, so they passed on the next commit, which had the same fault.
Running only the operator's schedule, about 40 seeds a second, found a second fault in 6,250 seeds. Both needed no `--accept-split-brain-risk`, and both now have a test on real processes that fails without the fix.

**A promise without a batch.** A successor fences both mirrors and serves with one. That one loses its disk, and the replaced node starts again. The other mirror has the old node's log and a later promise,
which could be from the old node's own interrupted start, so it passed for a witness.

| Option | Result |
|---|---|
| Take every later promise for a successor's | Not built. An interrupted start and one lost mirror would need an operator. |
| Store only the highest own epoch | Not built. A successor's epoch can be lower than one that was stored and never sent. |
| **Store the own epochs that a mirror may hold** | Chosen, for one more metadata write at each start. An old disk stores its epoch only after it has caught up, because fencing overwrites the evidence. A full volume may skip the write. |

By argument, one case remains: the old node's fence request is delayed across the whole takeover, has a higher counter, and overwrites that promise before the other mirror is lost. The Spin models do not have the new rule.

**An outdated drop.** The operator drops a mirror from a starting node, which is safe at that moment. A successor then starts with that mirror, and the first node finishes its start without fencing it. Both acknowledge writes.
Such a drop is now ignored once the disk proves old.

With both fixes, 36,000 operator schedules and 7,532 full mirrored schedules had no violation.

## Replaced tests

| Change | Verdict |
|---|---|
| 2,000 pipelined writes on a capped node, `808302c` | Weaker: 32 successes were enough. All must commit again, and a bounded resend must not find the queue full. |
| 300 pipelined writes, `808302c` | It still detects an overrun of branch memory. Nothing checked "slowed and not refused" any more; an engine test now does, for the documented 32 MiB. |
| `OVERLOADED` in the mirrored simulation, `5fd2f0f` | The test was wrong, judging by the code and the recorded trace summary. The checkpoint waits for its own last record, so confirming an earlier one ends no stall. The slack stays 1 s, and only in periods of faults. |
| Expiry of outcomes, `55f469d` | Stricter: two periods instead of three, as documented |
| Refusals after a full volume, `9c47081` | The same bound of 10 s |
| The lock table's model | Weaker: it called the compatibility rule that it tests. It has its own again. |
| Coordinator under node restarts | Weaker: it accepted unknown outcomes. It refuses them again, and checks reported rollbacks. |
| At most one retry between two coordinators | Removed with the policy that promised it. Its replacement has no bound on retries. |
| The age of a simulated stall, `38359cc` | It accepts more, but only what its stated rule did: a record that is unconfirmed for 1 s. Samples can only underestimate that age, and the limits are unchanged. Stricter about a damaged only mirror. |
| The sum of an `Add` whose response was lost, `7d64f36` | Stricter: the checker used to ignore that write. But after a delete it added to the deleted sum, and so accepted a wrong value. It now starts from 0. |
| A discard as the one tolerated loss, `c1d1f9c` | The same failure model. The remaining mirror is verified, and no further loss is injected until all have caught up. 3,035 schedules had 51 discards and no violation; the planted discard of the only copy fails seed 197. A discard while the store is not redundant has no check of its own. |
| Java's decision for an unreachable node, `23e0144` | Stricter about delivery, but nothing checked that an undelivered decision leaves the branch for recovery. A test does again, with the old timeout of 200 ms. |
| The coordinator killed at `Executed` | Weaker: stream binding frees the keys, so it passed with `release_earlier_epochs` disabled. A new test with unbound branches then fails. |
