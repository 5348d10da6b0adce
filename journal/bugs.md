# Bugs, and what found them

Each is fixed. [simulation.md](simulation.md), [history-checker.md](history-checker.md) and [mirror.md](mirror.md) describe the checks.

## Wrong answers and lost promises

| Bug | Found by |
|---|---|
| A rebuild revived a deleted row. The delete was committed after a pass's horizon, and its copy was dated below that horizon. A later pass dropped the copy while a segment of that horizon still had the value (`3bb4ac0`). | The simulation, at seed 5005363. Millions of schedules from other seeds had not reached it |
| `ReleaseOutcomes` released a range that held an in-doubt branch, because the order of XIDs compared their trailing length byte. | The simulation's model, at seed 0 |
| With an old decision log, a `Commit` still in flight from the dead coordinator reached a node after recovery had read the branch as prepared, and split the booking. Streams are now fenced. | Reasoning, then a test |
| A one-phase commit was reported as rolled back when a duplicate of its `Execute` won the race. | `xalog chaos`, first run |
| During a freeze of the memtable, a scan could accept an outdated plan, and miss a row or return a stale one. Never released. | Review, then a test on real threads |
| A promoted mirror ignored its own promise when it chose an epoch, so a returning old disk outranked acknowledged records. | The mirrored simulation, 1 seed in 3,000 |
| A snapshot matched a sealed segment whose first header was damaged by its name alone. A backup kept another incarnation's file of that name, reported success, and lacked its rows. | The mirrored simulation, at seed 22,096, just beyond the seeds of earlier runs |
| A mirror discarded the error of a spare segment's allocation, and repeated it. If the directory sync after the manifest's rename had failed, that truncated a listed segment, and a crash then left the copy damaged until the node repaired it. | The mirrored simulation, at seed 9,815 |
| A visibly old node disk was trusted although one mirror was empty and the other lagged. | The Spin model |
| If a mirror was emptied between a starting node's two fences, the old node could refill it, and both acknowledged. | The Spin model |

## A wrong detail

`LOCK_CONFLICT` could name an innocent reader in `blocking_xid`, because the blocker was looked up after the timeout, without regard to lock modes.
`xalog chaos` found it in 3 of 47 short runs on an overloaded machine.

## A full volume

| Bug | Found by |
|---|---|
| Spare segments, cleaner output and compaction used up the released reserve, so no checkpoint could run and nothing could be freed. | The simulation, 11 of 600 seeds |
| The first fix for that could block the cleaner itself. Passes now alternate with checkpoints. | A longer run, 1 of 1,700 seeds |
| A head segment that a large record had extended kept its old length in the manifest, so the cleaner saw no dead data in it. | A real 1 GiB volume |
| A 64 MiB prepare that arrived as the volume filled did not fit in the reserve, and blocked the writer and every later decision. | Reasoning, then a test |
| With small rows, the cleaner's new index entries took more than it freed, and compaction never had room again. Deletes were refused for good. | A simulation of scattered deletes; with the next row, 17 of 48 seeds |
| Decisions that came singly took the space of the checkpoint that would have freed their segments. | The same |
| The reserve was deleted whole, so a process that was still writing took it. Deletes were refused for good. | A real 1 GiB volume, twice in some dozens of runs; then a simulated process that keeps writing |

The third and fourth fixes had enlarged the reserve, and a test's minimum usable share had been lowered from 60% to 40% to match. It is 60% again.
[full-volume.md](full-volume.md) has the details.

## Memory and file descriptors

| Bug | Found by |
|---|---|
| A node aborted when it resized a block of exactly 8 KiB to at most 10 KiB. That size had just moved into the pool of huge pages, and mimalloc refuses to resize a block of another heap. No release had it. | The uniform fleet at saturation. The tests and 2,100 injected faults had not |
| A mirror's scrubber marked its intact copy as damaged after `EMFILE`, and `ENOMEM` during a read counted as damage. | Review |
| Unread responses to unary calls were unbounded: 1,000 reads of 1 MiB took 1,181 MiB. | Reading hyper's send path |
| Requests being received were unbounded, and 40 of 64 MiB got the node killed under a 1 GiB cap. | The overload tests |
| An idle stream kept its largest buffers for life. | The overload tests |
| Connections, and separately the cache of open segments, could take the last file descriptor, and the next manifest write stopped the node. | The overload tests; review |
| `EMFILE` or `ENOMEM` in a read was reported as `DATA_CORRUPTED`, and the cleaner skipped that segment until a restart. In the index it stopped the node. | Review |
| A mirror's metrics listener had no limit on connections. | Review |
| Each cleaner thread held three copies of a large prepare record: 96 MiB in all for records of 16 MiB. | Review, then a counting allocator |
| `EMFILE` or `ENOMEM` in an index read of the cleaner's swap stopped the node. | Review, while making `EMFILE` a delay |
| `EMFILE` in the truncation of a recycled cleaner output or of the reserve stopped the node, although other opens for writes wait. Never released. | Review |
| The block cache counted a block's length instead of its allocator size class, so with long keys it took 21% more than `--cache-size`. | A heap profile of `bench-storage deletes` |
| A cleaning pass kept every tombstone's key in memory until its swap: 46 MiB. | The same |

## Stalls and collapses

| Bug | Found by |
|---|---|
| The coordinator's periodic `Recover` scan stalled its thread for up to 150 ms beside 160,000 branches in doubt. | The p99 of each second of `all-nodes.toml` |
| Metadata with a valid checksum but inconsistent content hung the writer or a read, or overflowed. | Fuzzing with recomputed checksums |
| Background work locked every branch shard and then waited for the segment table, so all requests stopped while the cleaner planned. | Review of the lock order |
| After a restart under open-loop load, 21,000 branches shared one queue of disk reads, and none finished before its timeout for 25 s. | `bench-storage many-files` |
| While a node was down, each retry still prepared and rolled back a branch on every healthy participant. | `xalog storm` |
| After a restart, bookings waited for cold nodes while they held hot keys on the others. | `xalog storm`; see [storm.md](storm.md) |
| A node that went silent without closing its connections stopped the other nodes' bookings too: 161 a second of 5,000. | Reasoning, then `xalog storm --silence` |
| With several streams to a node, one that had been found silent stayed so after a reconnection. Never released. | Review, then a test |
| One burst of conflicts left the admission limit at 8 for any later burst on other keys. Never released. | Review, then a test |
| The early hand-over of keys and the slow start made a transaction that nobody retries fail with `LOCK_CONFLICT` where it used to wait. Never released. | Comparison with the documentation, then two tests |
| The holders of a shared lock were a list, so restoring prepared branches that share one key was quadratic. | Review |
| Requests that arrived during an inline sync missed the next one, so each prepare and commit waited for one more. | The latency of each stage, and a trace of system calls |
| A transaction that needed two saturated hot keys could starve: it timed out before its 16th wait, and each retry began the count again. | Review, then a test |
| Conflicts with a stalled branch lowered the admission limit to its minimum, which delayed transactions on other keys. Never released. | Review, then a test |
| An overload became a storm of `ReleaseOutcomes` calls. | A profile of the fleet |
| After a pause or an outage, the coordinator's goodput stayed far below its peak: every waiting transaction held locks, woke every 50 ms and polled the dead node. | Open-loop benchmarks; see [overload.md](overload.md) |
| A saturated request thread ran a task that another thread had woken only after about 1,000 requests. So granted locks stayed held until their 1 s timer, and a convoy grew. | An open-loop overload of one node; see [overload.md](overload.md) |
| `Recover` built its page with every branch shard locked, which blocked all appends for 4 ms for each 5,000 branches. | Timestamps in `bench-storage stalled` |
| The cleaner's throttle ignored spare and retired segments, so the log reached 701 MiB against a bound of 655. | `bench-storage stalled` |
| All shards of the row cache grew at once, under their locks: a stall of 200 to 300 ms. | `bench-storage cleaning` |
| A throttled branch could wait for a record that never came. | Review |
| `xalog resolve` left a killed coordinator's active branches locked until their timeout. | A test that kills at each step |
| A retried startup took a new mirror for a member that had lost its records; a failed engine never exited while it waited for a mirror; an idle node did not notice a lost mirror; a late `Fence` revoked an admission; a damaged heuristic reason was not repaired. | The mirrored simulation |
| A directory's lock outlived `close` in a child that another thread had forked. | A flaky backup test |

## Operations

| Bug | Found by |
|---|---|
| Latency histograms had no `+Inf` bucket, so the slow-sync alert could never fire. | Reading a real scrape; the alert's own test used invented series |
| A restored store refused xalog's coordinator for ever. One damaged value, even a dead one, failed every backup. `status` did not show a dead mirror. Scans made a thread hand-off for each uncached value. | Following the runbook |
| `xalog bench` and `xalog storm` blamed a 30 s timeout for a rollback that had returned at once. | Reading a storm's report |
| A repair that could not read a sealed segment without a header logged that no mirror had supplied the batch, and dropped the read error. | Review |

A repair could not check the incarnation of a sealed segment without a readable header, and would have copied a mirror's older segment of the same name. A review found that. The bytes
after the header must now be equal, so a segment of one batch with damage in both its header and its body is no longer repaired while the node runs.

## A start on a full volume with a remnant of the reserve

Two seeds in a million schedules, 5017056 and 5019460, failed: a start found no space for a head segment. The store had never had room for its reserve, so the file had 8 and 4 KiB.

- **The system asked for too much.** A start made a head of up to 4 MiB, although it writes one block. It now falls back to a head of one block, and the seed with 8 KiB passes under the old check.
- **The check asked for the impossible.** It excused a failed start only without the file, which was the same thing while the reserve was all or nothing. The head and the new manifest need a block each, so 4 KiB cannot suffice.
  The check now also excuses a reserve of one block. A first idea, to excuse any reserve below one segment, would have hidden the first fault.

A review also found that a mirror's `read_chunk` reported `ENOMEM` as a damaged file. That cost a useless repair or a misleading message, and no data.

## Found by the last promise check and the reread of the docs

| Fault | Resolution |
|---|---|
| Damage to a cleaner output that no mirror has yet cannot be repaired batch by batch. Reads of those values fail, and the mirror stops following the cleaner. The docs promised a repair. | No record is lost, and a start without the file takes the mirror's copy. The error and the runbook now say so. Doing that automatically would stop a node for one value, and could leave it unable to start beside an incomplete mirror. |
| A replaced node can refuse a request with a lock whose holder its successor has committed. | The refusal is retryable and shows no value. Documented at first, and [fixed later](promise-check.md#groups). |
| `xalog resolve --retire-store` waited for the store that it retired, and exited with 6. | Fixed. |
| A mirror filled its volume under heavy writes, and the store stayed down. | Fixed; see [mirror.md](mirror.md#a-mirror-that-filled-its-volume). |
| The mirrored simulation's seed 9001405 failed: faults kept the only mirror from confirming for 10 s, and a new branch got `OVERLOADED`. | The reply is right, and the model allowed it in no case. It now allows it only after such a stall, during faults. |
| On a starved machine, a retry that a silent node or any other retryable error ended counted as a resolved lock conflict. Conflicts with a stalled branch could then lower the admission limit. | Fixed. Five tests also took such an attempt for a failure, and now tell the two apart. |
| The mirrored simulation's seed 9016686 failed. A power loss left a head segment with part of a block, a snapshot listed that length, and the next start of the mirror called its intact copy damaged. The node would have repaired it. | Fixed. Reading the code showed a second way to the same result, which the simulation's atomic appends cannot reach: listing an extension that a concurrent append has not synced. |

## Rare violations in long campaigns

Nine seeds showed six faults, all in the product. No check changed. The seeds depend on the build, so each fault has a directed test in `mirror_rejoin.rs` or `races.rs` that fails without its fix.

| Seeds (build) | Fault | Fix |
|---|---|---|
| 65200952 (8dab42d) | A mirror restarted with a damaged manifest during the transfer of a background checkpoint. The transfer went on and replaced the whole copy with its older snapshot. The mirror was intact and **admitted without a confirmed record**, so a promotion would have lost it silently. The existing guard knew the former tip only if the scrub had found the damage. | A copy without a tip refuses an installation until a handshake has revoked its admission. |
| 65100805, 69100441, 69200459, 70101064 (8dab42d) | Damage to a mirror's last batch looks like a torn tail. The node took the shorter log for a rolled-back disk, and the store waited for the operator. A startup had the same fault. | The status has the torn tail's length, from the `.torn` file after a cut. A disk with remains of the last confirmed batch is not older than that batch, so the node repairs it. |
| 67100075 (8dab42d) | A mirror promised the epoch of a startup that failed, and was dropped. The next attempt chose the same counter or a lower one, so the mirror could not be added again. `add-mirror` compared whole IDs, and so accepted half of those with an equal counter. | A node records each epoch that it chooses, and the next is higher. `add-mirror` compares counters. |
| 7110042 (4d349d0) | One mirror was emptied while the other discarded its copy. The node advised `--accept-split-brain-risk`, although the other was about to become a witness. | The emptied mirror waits for a member that has kept its promises and is catching up. |
| 7130540 (4d349d0) | A mirror that was being added discarded its copy, and the node restarted. A damaged copy of a non-member may be another history, so the node refused to start. | The status says that the copy was discarded, which follows a check of its history. Its ended incarnations are still compared. |
| 1200078 (4d349d0) | A row of a `read_committed` scan was deleted and its segment cleaned between the plan and the read. The scan omitted it and returned fewer rows than its limit. | The scan plans again. |

Wrong guess: that the first five seeds had one cause, in the new replay of a follower. They share only the message. Printing the expected and the reported tip separated them.

Rejected: accepting any log that is one batch short, which would accept a disk image from before that batch; and falling back to a locked scan, whose lock would last until the branch ends.

Limits: a rollback to an image taken during the write of the last confirmed batch is now as undetectable as one to an image taken just after it. A last batch that has lost both of its tags, or a group that was cut on a full volume, leaves no evidence and still needs the operator.
A torn tail names no incarnation. So the same holds for an image taken between a new epoch's promise and its first batch, while the confirmed log ends within an earlier torn tail's length.
A node without members in its state file remembers a failed startup's epoch only until it exits; `add-mirror` then asks for an empty directory.

Three more appeared after those fixes:

- With mirror damage and full volumes made more frequent (not committed), seed 121400982 damaged a log's only batch. That log opens as intact without a tip, and reported itself as admitted. No handshake revoked that, so the new guard refused every snapshot. Admission now needs a tip.
- In seed 81400505 **the check was outdated**. A full mirror deletes obsolete tables by design. Its promoted copy used to rebuild the index before it served; it now repairs those tables online and answers `OVERLOADED` meanwhile.
  If that mirror has deleted tables and its copy opens with missing tables, the check treats them like injected table damage: it accepts the repair, and repeats the recovery's `GetBranch` after `OVERLOADED`.
  The first version had this exception for every mirror once any volume had been full: 1,134 of 4,315 verified copies in 857 seeds. It now applies to 9.
- Seed 151500672, with the same frequent faults, deleted a segment of an installation that a crash had interrupted. The mirror could never start again. The installation now completes, and the copy opens as a damaged one.

Without mirrors, seeds 1260091 and 3370039 rebuilt the whole index for one truncated table of heuristic decisions. The checkpoint's copy of such a table was read back from the new file, and one failed read silently left it out. The writer now keeps the bytes.

## Leadership transfers and a member's state

| Symptom | Cause | Fix |
|---|---|---|
| A transfer to a member whose disk had stalled exited with 4, "not an admitted follower", although another member had been elected. My first guess, a race under load, was wrong. | The command's second attempt was refused, and that error replaced the result of the first. | It exits with 5 and names the elected member. |
| A transfer to a member that reported `following` was refused. | That state needs one heartbeat of a new leader, whose session retries only after 100 ms. | The leader waits up to 2 s for the session, also on SIGTERM. |
| A transfer soon after an election elected another member. | The target had no heartbeat of the leader yet, or observed its own promise or admission a tick late. | The leader waits up to 1 s for a heartbeat that shows them. With one attempt per command, 16 consecutive transfers failed in 13 of 16 runs before, and in 0 of 45 after. |
| `/health` answered 200 on a leader that could commit nothing. | Only `xalog status` checked for an admitted follower. | The server reports `blocked`. |
