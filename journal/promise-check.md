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

## The five promises

The last column names the history checker's tests of each promise. The
named tests run real processes and are in `crates/xalog/tests/promises.rs`.

| | Promise | Test | Checks |
|---|---|---|---|
| 1 | A branch acknowledged as prepared survives any sequence of crashes, is always listed by `Recover`, and is never committed or rolled back by the node on its own. | `a_prepared_branch_survives_repeated_crashes_and_its_timeout` | `PreparedBranchLost`, `WrongListing`, `UnrequestedDecision` |
| 2 | Committing an in-doubt branch applies all of its writes, and rolling it back removes all of them. A branch that is active at a crash is rolled back. | `a_decision_after_a_crash_applies_or_removes_every_write` | `CommittedWriteMissing`, `RolledBackWriteVisible`, `ActiveBranchSurvivedRestart` |
| 3 | Until a branch is decided, its writes are invisible. Conflicting reads and writes wait or get a retryable refusal, and other keys stay available. | `an_in_doubt_branch_keeps_every_kind_of_lock_and_blocks_nothing_else`, `five_thousand_prepared_branches_are_locked_before_the_first_request` | `UndecidedWriteVisible`, `ConflictingLocks`, `SpuriousLockConflict` |
| 4 | Commit and rollback are idempotent. A repeated decision returns the original outcome, and a conflicting one is refused. | `a_repeated_decision_returns_its_outcome_and_a_conflicting_one_is_refused` | `OutcomeChanged`, `OutcomeLost`, `WrongDecisionResponse`, `WrongRelease` |
| 5 | An acknowledged commit is durable, and is visible to every later read on that node. | `acknowledged_commits_survive_a_crash_under_load` | `CommittedWriteMissing`, `OutcomeLost` |

Promise 4 ends for an XID when its coordinator calls `ReleaseOutcomes`; both decisions are then refused.
It also ends after `--outcome-retention`, if an operator sets that.

## Further guarantees

| Guarantee | Checked by |
|---|---|
| A transaction of the coordinator commits on all of its nodes or on none, and the application is told the true outcome or that it is unknown. Only an operator's heuristic decision can split it. | `PartialCommit`, `WrongResultReported`, `UnresolvedBranch`; `crates/xalog/tests/coordinator/` |
| Committed transactions and `Read` calls are strictly serializable across nodes, scans included, provided that no branch is asked for its vote before its siblings have run their operations. `read_committed` reads are exempt. | `DependencyCycle`, `LostUpdate`, `OwnWriteMissing` |
| A counter is the sum of its committed increments, and each commit keeps its bounds. `CONDITION_FAILED` never depends on an undecided increment. | `WrongCounterValue`, `BoundNotReserved`, `PrematureConditionFailure` |
| Nothing is revealed before it is durable: a value or an outcome that any response has shown survives a crash. | `DependencyCycle`, `OutcomeLost` |
| A duplicated, reordered or pre-crash `Execute` never runs twice in one branch, and no branch is prepared with only some of its operations. | `RequestExecutedTwice`, `CommittedWriteMissing` |
| A heuristic decision is listed until `Forget`. | `WrongListing` |
| No request on a stream of a transaction manager's earlier session takes effect after the handshake of a later one. A new stream of an earlier session is refused only while the later one is connected. | `FencedRequestExecuted` |
| `log/` alone gives the same rows, in-doubt branches, locks and outcomes, even after cleaning. | The fault `index-loss`, and the audit of every local chaos run |
| A branch in doubt holds its own bytes, not a segment or the log after it. | `stalled_branches_pin_only_their_own_bytes` |
| A damaged or missing file gives right answers or an error that names it, never a shorter history. One case is ambiguous without a mirror. | `damage_to_any_file_gives_right_answers_or_an_error_that_names_it` |
| A full volume with a supported file system refuses new values, and still serves restarts, reads, decisions and deletes, if it once had room for the reserve. | `a_full_volume_still_serves_decisions_and_deletes_and_then_recovers`, `scattered_deletes_free_a_volume_that_is_full_of_rows_of_any_size` |
| An empty directory is never served as an empty store. An old copy of a disk answers `STALE_STORE` once any client presents a later point. | `serve_refuses_a_directory_without_a_store_and_creates_nothing`, `old_node_disk_is_marked_stale` |
| A one-sync commit that the application was told of survives the loss of its coordinator and of that coordinator's disk. | `crates/xalog/tests/coordinator/takeover.rs`; `xalog-simulation --coordinated` |
| A coordinator with an old or lost log never rolls back a branch whose sibling has committed. | `old_log_never_rolls_back_a_branch_whose_sibling_has_committed` |

## Groups

Model-written. Another model, which wrote none of the failover code, extended the check and read that code against `failover.pml`. It also wrote the six fixes below, which nobody else has reviewed.

| Promise | How it is checked |
|---|---|
| Another member serves with every commit, prepared branch, lock and reservation | A commit must succeed while the leader is still down, paused or partitioned. All rules above apply. |
| No member gives a stale read | Every member, deposed or removed too, gets unary and streamed reads of the last acknowledged row and XID. |
| `NOT_LEADER` means no effect | The history must be valid without those calls, and their XIDs must stay unknown. |
| An old or empty disk catches up before it counts | Among others: the only follower with the latest records is rolled back, and reaches only the lagging one. |
| Deposed leaders rejoin; SIGTERM, transfers, replacements and conversions need no other step | Three members are admitted within 90 s, and no process exits by itself. |
| Cleaning and the repair of index tables change no answer | 4,000 more rows are put and deleted with skew, and bytes of tables are inverted on running and restarting processes. |
| A mirrored store of 0.1.0 converts whole | That release writes and cleans it under load, with 300 branches in doubt. It is audited after all faults and two index rebuilds. |
| Role changes leak nothing | Descriptors and threads over 30 transfers |

Three groups (new, converted, and converted from 0.1.0) run beside nodes with 0, 1 and 2 mirrors. Partitions are routing rules in a private network namespace, for each direction of each connection.
The first binary had the simulation profile and the others the test profile, and the 32 cores had a load average of 30 to 100.

| Code | Deployments; seconds | Requests | Commits | Faults; power losses | Violations |
|---|---|---|---|---|---|
| `e2e00a5` | 5 groups; 200 | 575,611 | 47,679 | 352; 35 | Fault 1 |
| With the other five fixes | All 6; 120 | 2,556,917 | 266,112 | 424; 83 | Fault 2 |
| `58f176e`, seed 777569, on 8 cores | All 6; 100 | 1,171,426 | 113,168 | 325; 62 | 0 |
| `58f176e`, seed 334278, with more transfers and no power loss | 3 groups; 110 | 703,185 | 65,729 | 175; 0 | 0 |
| `58f176e`, seed 366272 | All 6; 130 | 1,195,568 | 113,862 | 404; 80 | 0 |

In the 72 timed failovers of the last three runs, a successor committed after at most 942 ms; the groups' medians were 475 to 653 ms.
From the 90th to the 540th transfer of a separate run, the three members went from 194 to 199 descriptors, 69 to 70 threads, and 61 to 66 MB of anonymous memory (59 to 70 in between).

**The check can fail.** Without the read barrier it reports 13 stale reads. If any two members may elect, it reports lost branches and outcomes. If the cleaner drops every tombstone, it reports deleted rows that return.
Without syncs, both groups stop serving. It reports all 18 kinds of falsified responses.

### Faults

Each has a test that fails without its fix.

| | Found by | Fault | Fix |
|---|---|---|---|
| 1 | The check | A deposed leader answered `LOCK_CONFLICT` for a branch whose rollback its successor had acknowledged. That was known, and is against promise 3. | The refusal waits for the epoch round, as the read would. Its cost is not measured. |
| 2 | The check | A member exited after a transfer, because an unlisted segment had vanished. By the code and the files left: the leader's pins end at its step-down, and a background job deleted their files after the follower had opened the directory. | A deletion or repair holds the directory's lock, and fails after the log has closed. Ignoring `ENOENT` would have let that job delete a reused name. |
| 3 | Review | If every member's recovery exceeded 10 s, as a rebuild of a large index does, each stepped down before it served. With a delay of 14 s injected, 8 elections in 90 s answered no read. | The timeout is twice the last recovery that timed out. The same group then served after 25 s. |
| 4 | Review | A candidate whose disk stalled stayed a candidate. One with a full volume retried 7,175 times in 22 s. Both kept two healthy members from electing. | A failed candidacy ends at once, and after two the member lets the others go first. |
| 5 | Review | A leader whose disk stalled before it sent a batch, as in `fallocate`, never stepped down. | It does after 5 s. No follower shows that its own disk is faster, so 1 s would be too eager. |
| 6 | Review | After the scrub found damage, a snapshot that had been pinned earlier replaced the whole copy. The follower lacked confirmed records and stayed admitted, so an election could lose them. Reproduced on one replica, not on a group. | The snapshot must reach the tip from before the damage. |

The rules of the model are all in the code. Faults 3 to 5 are liveness and 2 and 6 are files, which the model omits.

**The checker was wrong twice.** A decision may get `OVERLOADED` while a table is repaired, and is now repeated; protocol.md had said to use a new XID. And a duplicate of a first `Execute` may start a new branch after a restart has ended the active one.

**Not checked:** the three clients and the coordinator (their search for the leader was only read), stalled or full disks under load, a crash during a replacement, `admit-member`, TLS, and separate machines.

## The last runs before 0.2.0

The model-written check passed on 4f4dd4b, and on 6f77c22 with 1,147,523 requests and 336 faults.

A first run on 6f77c22 failed: a member died of SIGHUP while the check had it stopped with SIGSTOP. The shell that had started the run in the background exited in that same second.
Two `sleep` processes reproduce it: the stopped one dies of SIGHUP, and the running one survives. So it is not a fault of xalog, and it probably explains the unexplained signals of
[an earlier review](one-sync-review.md) too. The passing run used the same seed, in the foreground.

## The check after 0.3.0

A model that wrote none of the fixes ran an earlier model's checker in Go, outside the repository, with the fault injectors of `recordcheck/`. Each run has one store, 8 clients, segments of 1 MiB and 90 to 170 s of faults. The binaries were optimized, and the 32 cores had a load average above 100 for much of the time.
All runs but one used mutual TLS and access rules, which changed under load. Members were killed, terminated, paused and partitioned, lost power or their index, and had their volumes filled. Three runs also wiped or reverted disks. An upgrade starts on the real 0.3.0, switches binaries in both directions, and runs `finalize-upgrade` under faults.

| Code | Runs | Responses | Commits | Faults | Power losses; full volumes | New violations |
|---|---|---|---|---|---|---|
| `74112de6` | 8, with 1 to 5 voters | 845,629 | 72,799 | 458 | 114; 36 | 0 |
| `74112de6` | 7 upgrades, with 1 to 5 voters | 1,075,594 | 108,690 | 419 | 48; 38 | 0 |
| `46873cfe` | 6, with 1, 2, 3 and 5 voters; one upgrade | 689,373 | 56,240 | 276 | 45; 15 | 0 |

Two transactions met [an open bug](bugs/repeated-prepare-hides-commit.md), which the checker counts and permits. Five attempts were discarded for faults of the harness: in three, another process's mount namespace kept a volume shut down.

**Checked:** the five promises, by a state model of each XID, with renames, fences, releases and expiry. Strict serializability within a store, counters, scans and snapshots, by a replay in the feed's order. That the feed has each commit once, that every member's reads are current, that `log/` alone gives the same store, that full volumes serve decisions, and that another application can use no key or listed branch.

**Not checked:** transactions across stores under these faults, the shipped clients, JTA, backups, archives, imports, damaged files, wrong clocks, torn sectors and the target scale. The checker accepts every `HISTORY_EXPIRED`, which ended one consumer in 13 runs with a history of at most 60 MiB; another had the whole feed in every run. It requires no reason for `OVERLOADED` or `STORAGE_FULL` of new work, and permits two known bugs of 0.3.0 for requests that reached that binary.

**The check can fail.** It rejected each of 8 falsified records (a value, a flag, a fence, a rename, an expiry, a feed, a listing and a snapshot), and passed the same load unchanged. With `fsync` and `fdatasync` made no-ops, it reported lost records after a power loss.

Separate scripts tested five late changes on `74112de6`:

| Change | Test | Result |
|---|---|---|
| `a3c7cce4`, owners of renamed branches | 28 kinds of vote, before and after a failover and an index rebuild | Outside a series, no outcome was shown to another application or counted as its decision. In an unclaimed series a refused vote has no owner, [as is known](bugs/unused-xids-belong-to-their-first-user.md) |
| `516a5283`, the coordinator's outcomes | 39,256 transactions on two stores, with 49 kills and pauses of up to 4.5 s | Every result matched the rows. Only 6 were `OutcomeUnknown`, all with `is_xid_committed()` and committed |
| `46d44e71`, a feed's timeout | Three clients read commits of up to 6 MiB through 31 disconnections, and through 8 faults of a leader | Each got every commit once. With a timeout of 5 s, each failed within 10 s after its node stopped in a commit |
| `9a4dc65c` and `73195f26`, TLS | 36 chains with Rust, Python and 0.3.0's Python, and wrong clocks | [A fast clock omits a needed intermediate](bugs/fast-clock-omits-needed-intermediate.md), which is older than both |
