# Changed tests

A failing fault test calls for a fix of the system. A test that is itself wrong may be replaced only by one as strict. A model that wrote none of these changes read each change to an existing test, checker, model or planted bug in `0efec45..6540486`, and another those in `535c3ea..c845125`. They ran only the restored tests; the other verdicts come from reading.

## Weaker than necessary, and restored

| Change | What it lost | Now |
|---|---|---|
| Mirrored campaign: seeds 0..160 and 400..560 instead of 0..320 (04db68b) | The seeds were chosen for their coverage, and 160..320 were dropped | Seeds 0..560, all without a violation |
| Mirrored campaign: a successor with two mirrors and no promotion always waits for redundancy (3bf95e9) | Every schedule in which that successor stops before its mirrors have caught up | Undone. The 560 seeds reach each required event without it |
| Simulated corruption: no file causes a rebuild, since the checkpoint has a copy (92bc9f2) | Random damage to a checkpoint never reached the rebuild | Each such damage also runs without the copy, and must rebuild |
| Planted bug `threads-counter-unlocked-before-insert` (stale before these commits) | It applied by fuzz, inside the loop, and so planted another bug | Refreshed, and caught by `counter_threads`. `check-planted-bugs` permits no fuzz |
| `tolerate_full_mirrors` allowed 300 ms of `STORAGE_FULL` after every start in a round with a filled volume (d28f892) | It hid [a wrong refusal](bugs/new-mirror-with-room-is-noticed-late.md) in seed 1098, and also covered starts that had not waited | Restored, since the bug is fixed: no start has the allowance |
| `a_fleet_is_backed_up_after_a_restore_with_one_fast_clock` runs `status` before the first vote (151013a) | That is the manual's order, but the old one [still fails](bugs/fast-clock-at-restore-blocks-backups.md), and the bug was marked as fixed | The old order is an expected failure again, and the bug is open in part |
| The test of an omitted endpoint in `lost_epochs.rs` waits for a commit instead of `recover` (efd02fc) | The assertion that the owner's recovery is complete | Restored, and it passes. It does not hold in the new case with a replaced store, which the owner has not retired |

## Accepts more, for a reason

| Change | Verdict |
|---|---|
| The mirrored simulation accepts the refusal of an old node disk after another disk has served (b839d3e) | Weaker for availability, which is the [cost of the fix](bugs/k7-short-tail-is-discarded.md). A current disk must still start, and the checks of data are unchanged |
| Java request and transaction timeouts of 10 to 60 s instead of 3 or 4 s (b098cde) | No assertion is weaker, and the tests that need a timeout still wait for it. A stall of a healthy step for less than the new timeout now passes. No failure was reproduced before the change |
| `DecisionLogTest` no longer requires a refusal for damage to one length block (86dc3de) | The format has two now. Damage to both is refused, and a torn one must lose no record |
| `reserve.rs`: two repairs with zeroed tables replace the one with deleted tables on a volume without a free byte (6719340) | No index could fit there. The new tests also read every key. A repair [still needs the space of the lost tables](bugs/k27-index-repair-needs-free-space.md) |
| `participants_are_found_by_store_id_after_the_endpoint_list_changes` uses a short `delivery_timeout` (3147db7) | Same assertions. Recovery now waits that long for a silent participant. The split that can follow has an expected failure |
| `recordcheck` has no `-strict`, unlike the checker that it came from | Three of the four tolerated deviations are now always anomalies. A [first `Execute` that repeats after a restart](bugs/k65-duplicate-first-execute.md) is only counted, as by that checker's default. Its faults, limits and workload are kept |
| For Atomikos, `ApplicationFixture.runRecoveryScan` logs a finished transaction instead of an empty `tmlog` (a9798da) | An empty log no longer claims orphans, which is the [cost of the fix](bugs/atomikos-other-managers-tmlog-claims-branches.md). The scan must still roll back its orphan, and `LogImportTest` requires that an empty log claims nothing |
| `membership.pml` stops counting a replaced directory before it asks the witness (f143c31) | Fewer schedules, as in `handshake.rs`. No invariant changes. Its four runs with pending drops had left `model/check` with f21de63. They are restored, and pass |

## As strict or stricter

| Change | Verdict |
|---|---|
| The chaos audit queries unanswered commits (f78a9d5) | As strict. It only adds evidence to an unchanged checker: a sibling that is rolled back or unknown is still a `PartialCommit` |
| `STORAGE_FULL` in the mirrored simulation (9fef512) | Stricter: not while a counting mirror has room. A filled mirror usually loses its reserve too |
| `mirror_space.rs` deletes the filled mirror's reserve, and repeats refused deletes | As strict, and stricter: the old test ignored a refusal, and the new one requires every delete |
| `cold_cleaning.rs`: a mean below 1/20 and a peak below 11.5% | Stricter than 1/16 and 1/8 |
| The model of counters (aa9b368) and the unit test of `escrow.rs` | Stricter: exact outcomes instead of their range. The grant rule is equivalent |
| `split_brain.rs` expects a refusal instead of a discard (b839d3e) | Stricter: the old test asserted the bug. The new one requires the intact record, and keeps the later checks |
| `membership.pml` and `failover.pml` | As strict: the modelled protocol changes, and no invariant does. The variant without the node's history check must fail |
| Faults aimed past the copies of batches and checkpoints (6540486), and tests that delete all of `index/` or damage the batch's copy too | As strict: otherwise a copy would absorb the fault |
| `epoch_marks.rs` became `lost_epochs.rs` (46edf00) | Stricter: two expected failures pass, and 0.1.0 is covered. The test of the end mark went with the marks |
| A legacy decision log contains only its recorded epochs (46edf00) | Stricter: it releases fewer outcomes |
| Coordinator tests no longer expect `Pending` without an acknowledgement (f8c3371) | Stricter: the commit must stay unreported. The checks of atomicity are unchanged |
| `resolve` exits with 0 instead of 9 for a commit that every restored store lacks | The old status was [the bug](bugs/resolve-calls-restored-fleet-not-atomic.md). The XID must be listed, and the rows are checked as before |
| The simulation's `verify_copy` sets `trusts_rollbacks` (7ec5a1c) | As strict: it accepts a loss only to open a complete copy, and checks the same state |
| `any_missing_file_is_corruption` skips `manifest.tmp` | As strict: no start reads that file |
| `serve.rs` passes `--allow-unsafe-file-system` | As strict: it tests the consent to plain text, and `volatile_volume.rs` tests the file system |
| `CrashRecoveryTest`: one `scan` runs four scans, and the old store is created after the crash | As strict: an older store would claim nothing in any case |
| `LostDecisionTest`: the volume fills inside a prepare, and the expiry test uses the log itself | As strict: otherwise an earlier refusal would hide each case. That refusal has its own tests |
| `ApplicationFixture` creates a used log, and `ReplacedDiskTest` also requires `accept-data-loss` | As strict, and stricter |
| Expected failures that became normal tests | Each keeps its assertion or a stronger one. A remaining case has a new expected failure: a missing segment of a backup, a clock that was set back, 20 holders of a counter, a damaged batch and copy, an existing pool thread, ext4 on loopback |
| Three refreshed planted bugs | Each plants the same fault. They apply, and were not run |
| `JointOutageTest`: the failed rollback expects `RollbackException` (6b65c02) | Stricter: a participant has refused its vote, so the old `HeuristicMixedException` was part of the bug. No node may keep a branch or the row |
| `deletes_are_refused_before_their_outcomes_fill_the_only_mirror` deletes 5,000 existing rows (3084448) | As strict: absent rows are now refused before the last limit. A new assertion requires that limit before the resolver's requests, and three other tests delete absent rows |
| `every_mirror_has_the_stale_mark_before_its_client_learns_of_it` became `mirror_stale_mark.rs` (45f79e7) | Stricter: it starts the successors instead of reading manifests, also with either mirror stopped |
| `scrub.rs` reads the dead key for the refusal's message, and its expected failure scans (f432642) | As strict: the old point read is a normal test now |
| A follower's memory, the only mirror's inodes, the slower mirror, the slow clock, and the lookup during a release | Stricter: each keeps its assertions, and has more steps or cases. Snapshots of over 10 s have a new expected failure |
| `FullNodeTest` uses `MockNode`, and the planted bug `repair-reads-old-state` is refreshed | The same assertions and the same fault. Neither was run for this review |
| The tests of replacements, `failover.pml` and the group simulation (f21de63) | As before: that commit [was undone](bugs/elected-version-lets-new-member-join.md), so `removed_member_that_has_restarted_is_no_witness` has its strict form again |
| `bookings_that_every_participant_refuses_are_rolled_back_without_a_resolver` asks the node whether it refuses rollbacks (aef6671) | As strict: only the setup changes, and no timeout or assertion does. The old wait required an unknown outcome, which a retried rollback can avoid. Without the fix, the last 200 bookings would still have unknown outcomes. Neither case was run for this review |
| `proven_rollback_of_a_vote_of_release_0_1_…` is an expected failure (5ebb4dc) | The same assertion, for an [outage that is open again](bugs/node-refuses-coordinator-rollback-of-0.1.0-vote.md) because its fix [split a transaction](bugs/expired-0.1.0-commit-is-rolled-back.md). `restored_vote_of_release_0_1_follows_the_rollback_of_its_sibling` has since restored the coverage of `is_verified` |
| The test of a clock behind an earlier loss calls `restore_twice_after_accepted_loss` (cb2d036) | As strict: the same clock offsets and assertions. A second restore after 10 minutes is a new expected failure, for an [open bug](bugs/slow-clock-step-blocks-second-restore.md) |
| `OrphanResolverTest`: the manager can throw once from `lacksRecord` (05cc63f) | As strict: only the new test enables the exception, and each test has its own instance |
| `DatabaseBranchTest` and `DatabaseProcess` take a manager (20783f8) | Stricter: Narayana keeps its steps, setup and assertions. Atomikos adds the `autosave` case and two expected failures of a [bug that has since been fixed](bugs/caught-sql-error-splits-booking.md). No passing case became an expected failure. None was run for this review |
| `XalogAutoConfigurationTest`: the router's key is `xa` instead of null, and `createParentContext` builds the parent (c714f84) | As strict: in the old test that key has no target, so the router still falls back to the XA pool. The assertions and the parent's bean are the same |
| The starter's tests run without `TimeoutCheck`, because DBCP is on their class path (2aa9919) | No assertion changes, and none of the older tests waits for a JTA timeout. Coverage was weaker until [the split was fixed](bugs/narayana-timeout-commits-database-half.md); the check is now installed with DBCP too |

## Changes after 233d2dc

A model that wrote none of these changes checked each one in `233d2dc..6b5c5110`, by reading unless a row names a run. No seed, timeout or limit has changed. The first four rows accept more than before.

| Change | Verdict |
|---|---|
| `counter_threads` ends a process after 1,500 commits and one cleaned segment, instead of a whole `clean_log` and at least 1,500 commits (592733b9) | The same assertions, but a smaller guaranteed workload: a `clean_log` that never returns under load now passes. With 256-byte tables, the clients added files faster than that call finished, and the author's 40 seeds had not ended after 107 minutes. In one run of the two default seeds, all 14 processes still completed a `clean_log`. The planted bug `threads-counter-unlocked-before-insert` still fails seed 0 |
| `clients_that_stop_reading_their_scans_…` opens further stalled streams until the pool is full (3fa3a0e4) | The same threshold, timeout and assertions on group commit. It no longer fails if the first 140 streams lose their responses, which no promise excludes. The pool once stayed below 128 MiB at a load average of 220, and **the cause is not established**: pauses of the client or the node, and seven runs on one core, did not reproduce it. Eviction begins only at 256 MiB |
| `a_rollback_of_an_unknown_xid_is_unproven_after_an_upgrade_from_version_1_through_version_2` saves an uptime of an hour instead of ten minutes (6d4b23ba) | The same assertions, and weaker for availability. It required a proof from a step of the wall clock alone, which is [a wrong answer](bugs/slow-clock-at-upgrade-proves-rollback.md) after a slow clock. A new test requires that such a step proves nothing |
| `a_majority_of_a_group_has_a_restore_once_it_is_recorded` is no longer an expected failure, and repeats a call that fails (cb6c8f2e) | The same assertion follows every successful call. The call now [waits for the followers](bugs/failover-keeps-outdated-restore-record.md), and can time out on a slow disk, so an occasional failure of it passes |
| `knownBugDbcpConnectionInARollbackOnlyTransactionCommits` became `dbcpConnectionInARollbackOnlyTransactionIsRefused` | Stricter: [the bug](bugs/dbcp-rollback-only-commits-database-half.md) is fixed, so it requires that no table exists and no connection leaks |
| `dbcpRefusesAConnectionAfterTheTimeout` became `dbcpConnectionFromAfterTheTimeoutRollsBack` | As strict: a timed-out transaction now [stays active](bugs/narayana-timeout-commits-database-half.md), so DBCP enlists the connection. The test still requires that none leaks, and also that the commit fails and no table exists |
| The Java tests wait for a timeout in Narayana's reaper, instead of the transaction's status | As strict: the status no longer shows a timeout. A wait that ended early would let the commit succeed, which fails the tests that commit |
| The expected failures for a caught SQL error, a suspended transaction's timeout, DBCP's earlier statement, a bad sector in a dead value, failed deletes of existing rows, two read errors in a restore, a segment missing before the checkpoint, fast writes without inodes, and a new mirror with room became normal tests | Each keeps its assertion or a stronger one. The missing segment's test has 200 rows instead of 100, adds a short segment, and reads every row |
| `membership.pml` has the wait for a removed mirror, and a variant with a lost node | As strict: the modelled protocol changes, and no earlier invariant, bound or run does. A new assertion limits the wait, and the variant without it must fail |
| `verify_and_restore_both_refuse_a_backup_without_an_intact_role` first deletes `log/replica.copy` | As strict: the same assertions on the same files as before backups had [that copy](bugs/damaged-role-file-blocks-restore.md) |
| The mock nodes of the three clients set `reports_expired_outcomes` | As strict: no assertion changes. Without it they are [refused as 0.2.0](bugs/import-into-0.2.0-overwrites-updates.md), which each client now tests |
| `spawn_import_with_signal` signals a first run at its third save | As strict: that is the same save, because a first run now [also saves before its check](bugs/import-suspended-during-check-overwrites-updates.md) |
| `tolerate_full_mirrors` has no allowance after a start, and `check-upgrade` requires the refusal of 0.2.0 | Stricter |
| The simulated network has `is_call_lost`, and the planted bug `directed-retained-log-not-awaited` is refreshed | As strict: the filter is off by default and draws no random number, and the patch plants the same fault. Every patch applies |
| `values_are_refused_before_the_only_mirror_has_used_its_last_inode` uses 64 KiB segments from the first start, instead of after a restart | The setup was wrong. The old rows were in the first start's large spare segments, so deleting them freed no inode, and 2 of 24 runs ended with 62 of the 64 reserved inodes and rightly refused values. A new assertion requires over 50 files. The timeout, the workload and the other assertions are the same; 36 of 36 runs pass |

## Fences, ordered IDs and monotonic ages

A model that wrote none of these changes accepts them; see the next section.

| Change | Reason |
|---|---|
| The two expected failures of K13's case (3) became `log_copies.rs`, on real processes | They made the copy's rollback by hand, without the fences that a copy now sets first. The new tests stop the copy after each of its requests |
| K4's expected failure is deleted | It took `log_commit` for a commit, which no user can call. `reported_commit_survives_the_copy` covers what is reported |
| The expected failures of K1 and of K13's case (4) became `assumptions.rs` | They assert the documented result |
| K20's two unit tests became one | The wall-clock fields are no longer read. It has both of their offsets, and a process test is added |
| Python's two tests of old nodes became one, and the mock nodes set `protocol_version` | There is one check instead of two |
| The tests of epoch gaps name the gap in the request | The node no longer parses the IDs. No assertion changes |
| The coordinated simulation runs 80 seeds instead of 40 | Half of them have ordered IDs. Only in those may a vote stay in doubt, and only beside an expired sibling |
| The planted bug `coordinator-release-proves-rollback` also affects resolvers | The owner and the resolvers now share that line |

## Changes after 0d4ad8fc

A model that wrote none of them read the changed tests and simulations of `0d4ad8fc..7c447960`. It matched deleted tests with their successors mostly by name, and did not compare the replaced Spin models of replication.

| Change | Verdict |
|---|---|
| `first_vote.rs` was deleted with its code | **It hid [a bug](bugs/upgrade-forgets-first-vote.md).** Both are back, for stores of format 3 |
| `mirror/split_brain.rs` was deleted | Lost: two histories of a group had no test. `replication/two_histories.rs` now has three |
| The test of operator calls no longer changed the members | Lost, and restored with `add-member` and `remove-member` |
| `an_empty_follower_that_lacks_inodes_…` excluded a message that had been renamed | It could not fail. It now requires that the follower has not exited |
| `a_restored_store_does_not_catch_up_…` accepted an answer of "absent", and the test of hard links let the leader repair the follower | Weaker, and restored |
| The sweep of bad sectors kept two exceptions whose tests now pass | They are removed |
| 21 planted bugs of mirrors and groups no longer applied | Their author has since ported or removed them. Every patch applies; none was run for this review |
| A forced removal on a full volume, and `add-member` without file descriptors | Deleted without successors, and [since ported](#the-group-simulation) |
| The refusal of a batch that is damaged on both copies became an expected failure | Weaker: the start must still fail, but its message is not checked |
| `start_fragmented_store` paces its writes, volumes have 512 KiB more, and one test skips the first 60 ms of a follower's reports | Accepted: the first two only build the same state, and a report is a tick old |
| `a_transaction_lookup_waits_for_the_mark` observes for 300 ms | Accepted: a lookup that does not wait returns at once |
| The group simulation allows 60 s instead of 40 s to recover, and `STORAGE_FULL` in seeds that fill volumes | Weaker in those two, which are [restored](#the-group-simulation), and stricter in that no seed may end unrecovered |
| Expected failures outside the fault model | Each now asserts the documented result |
| Tests of witnesses, drops, promotions and restore times | Their code is gone |
| Java's tests of DBCP, H2, Derby, `TransactionalDriver` and opaque wrappers | Each has a test of its refusal instead. The tests of imports now require a branch in doubt |
| Java's timeout tests wait for the rollback, after 5 s instead of 10 s, and `RollbackRace` replaces the scripted races | As strict: the next statement must fail, and neither half may commit. The race requires 1,000 of each outcome, but has no xalog branch |
| recordcheck no longer restores an image whose members have all been replaced, and takes one without a stored ID for an empty disk | Each is one rolled-back disk, so **within the fault model**, and the checker covers less. Both runs had failed only for progress, because the group refuses that directory until an operator acts. Requiring that refusal would be as strict |

## The group simulation

It replaced the mirrored and group simulations of 0d4ad8fc, and accepted more than they did. A model that wrote none of them restored the conditions with the old time limits. They are in `group/justification.rs`, and use the record of the injected faults.

| Result | Accepted only |
|---|---|
| Recovery | Within 40 s instead of 60 s |
| `OVERLOADED` | Once a record is unconfirmed for 1 s, until 250 ms later, and at most 1 s after the faults end |
| `OVERLOADED` for an index repair | On a member whose tables were damaged, or that has had such a leader. There is no time limit, because only a read finds the damage |
| `STORAGE_FULL` | If the leader's volume was filled, or another was and the leader and its counting followers with space are no majority. Until 300 ms later, and at most 5 s after the faults end |
| A failed backup | With a fault of the backup's disk, message loss, a stalled log, or a pause or disk fault of the leader during the backup, or if the leader may have damaged tables. The mirrored simulation accepted any fault in the round |

Seeds 0 to 3,106 ran on be0f726b with b2193e06 cherry-picked, and all but one pass. None needs more than 40 s to recover.

| Failure | Cause |
|---|---|
| `STORAGE_FULL` in seed 1724 | [Open](bugs/storage-full-after-election-with-one-full-follower.md). Later commits change the schedule, so the seed passes without a known fix |
| An index repair on a member without a fault, in 27 of about 1,400 seeds | [A file transfer copies a damaged table](bugs/file-transfer-copies-damaged-table.md), which is open. The first condition lacked "or that has had such a leader", which should go with the fix |
| Other refusals for an index repair | The first check sampled the engine's count of damaged tables before the request had found the damage. It now reads the refusal's message |
| A backup in seed 11 | The first check lacked the stalled log: a backup waits for a follower's confirmation |

| Deleted test | Successor |
|---|---|
| `a_new_mirror_has_an_error_during_a_slow_promise_and_then_joins` | `a_new_follower_has_an_error_during_a_slow_handshake_and_then_joins`, with the same delay and assertions |
| `a_node_without_a_free_file_descriptor_survives_its_first_add_mirror` | `…_first_add_member`, with the same assertions |
| `the_only_mirror_can_be_dropped_while_the_volume_of_the_node_is_full` | `survivor_with_a_full_volume_forces_the_removal_of_the_other_voter`, running and restarted. It repeats the command after a retryable error, as the command line does. The offline case is not ported |
| `a_start_outlasts_a_mirror_that_is_slow_to_promise` | Not ported |

## The change feed's history

`xalog serve` now keeps up to 1 GiB of cleaned segments on purpose. Three tests that measure `log/` leave `*.history` out, with the same limits and workloads: `old_in_doubt_branches_pin_neither_disk_space_nor_replay`, `dead_data_in_a_branch_that_exceeds_its_segment_is_counted_and_cleaned` and `a_follower_frees_what_its_leader_has_cleaned`. So does `DiskUsage` of `xalog bench-storage`. The simulation's `change_feed` tests bound the history by size, age and free space, with a branch in doubt.

## No wait for a minority

| Test | Change | Reason |
|---|---|---|
| `a_follower_with_slower_snapshots_than_the_other_keeps_its_copy`, and the expected failure `a_follower_whose_snapshots_take_over_ten_seconds_keeps_its_copy` | Replaced by `a_follower_with_slow_snapshots_and_no_room_for_two_copies_delays_no_write`, with the same volumes, writes and four delays. It permits the discard, but requires that the writes take at most 5% longer, and that the two followers go on with every row after the leader fails | The old test required the store to wait for a minority. Its purpose was to survive that failure, which [no longer needs the copy](slow-follower.md#a-vote-without-a-copy) |
| `the_cleaner_leaves_a_slow_follower_behind_when_the_volume_of_the_leader_is_full` | Expects the error 10 s after the writes, and not during them | The writes now end after 6 s, before a transfer counts as slow |

## Two faults that the group simulation did not recognize

| Result | Now also accepted | Evidence |
|---|---|---|
| A failed backup | If the leader's process has crashed | In seed 545 of 2363ab9e, the leader lost its disk during a backup, and its next process answered "the node is starting". A crash usually cancels the backup first, but is noticed only every 10 ms |
| `OVERLOADED` for an index repair | On a member whose disk holds, byte for byte, a table that a fault damaged and that a leader had when its repair had failed. At first it was accepted on every member of such a leader | Such a leader sends its tables unverified by design (`choose_checks`). In seed 2867 of 825d9098, its repair failed on a full volume, and a new member received the damage and then led |
| The same | On a member that has requested the files of a voter with damaged tables, and whose disk holds such a table byte for byte | An election must not fail on derived data, so its winner adopts the tables unverified and repairs them. Seed 2523 of ca609678 showed it, with `may_have_damaged_tables` drawn at probability 1 |

## Forced removals

| Test | Change | Reason |
|---|---|---|
| The simulated operator | Tries the forced removal on each intact member in turn, not on a random one. The delays and the timeout are unchanged | In seed 7792 of e8805506, all 14 draws missed the only voter among three machines, so the group never got the command |
| `only_a_member_of_every_write_quorum_may_force_a_removal`, and the test of a change's one side | They repeat the command while it is unavailable, as the command line does, and expect the same results | The command now starts an election, and succeeds only after it |

## A flagged read reveals no decision

In seed 1742 of the node simulation on 825d9098, a `last_committed` scan overlapped a commit. It returned the old value with `has_undecided_write`, and the commit's sync then failed. The model took every finished read as evidence that conflicting locks were released, and so required a commit that no reply had shown. It now omits flagged results from that inference. A commit whose value such a read returns must still survive.

## A full window beside a stalled branch

`conflicts_with_a_stalled_branch_do_not_limit_transactions_on_other_keys` failed in two runs of CI on a busy machine. Its 400 writers have a `retry_timeout` of 1 s, and a node's window now [refuses work after half of the remaining time](congestion.md#the-deadline), where it used to wait past the deadline. The test now accepts that refusal too. One by the concurrency limit still fails it, and all 1,000 other transactions must still open.

## Removed or rewritten with their mechanism

- `slow_start_ends_after_a_whole_period_of_normal_latency` is gone, because [each store's latency](slow-store.md) now orders the branches.
- `changes_continues_an_export_and_refuses_a_position_that_it_cannot_continue` expected a position to expire after one `clean`, and failed once in CI. It now writes and cleans until the position has expired. Why one `clean` was not enough is unknown.

## Followers without `log/group`

Followers [no longer write that file](group-costs.md#one-sync-on-a-follower). The simulation's disk faults for it now go to head segments, whose headers replace it. `directed-extent-not-recorded` now plants its bug in those headers. Half of the simulation's commits and releases, and the releases of `epoch_gaps.rs`, set `defers_sync`.

## Pushed members, the JTA check's proxy and the page loader

A model that wrote none of the first three changes checked them by reading.

| Change | Verdict |
|---|---|
| `idleStreamLearnsAReplacedMember` no longer starts a `FailureDetector` (13b8a6d0) | Stricter: the replacement, assertion and timeout are the same, and the stream must now learn the member without a poll |
| record-check reaches its proxy through `jdk.net.hosts.file` instead of `https.proxyHost` (13b8a6d0) | As strict: the blocked links, delays and resets are the same. Every configured or advertised address has the mapped host name, and no fault adds a member. As before, nothing asserts that a JVM uses its proxy |
| The page loader's `loads_finish_beyond_the_queue_depth_…` waits up to 60 s for all permits, instead of counting them at once | As strict: other tests share the semaphore, a leaked permit never returns, and the file must still have no other reference at once. Stricter in that it compares the bytes and covers direct reads. It accepts failed buffered loads only if it cannot create a ring itself |
| `lostUnsyncedCommitIsRepeatedAndNeverReversed` and `unsynced_commits.rs` are deleted | Their mechanism [was removed](java-two-phase-cost.md#why-three-syncs-were-removed). The first asserted the split. `operatorRollbackOfTheFirstBranchRollsBackItsSibling` stays |

## The restore to a time

| Change | Reason |
|---|---|
| `assessment.rs` expects no decision for a foreign transaction whose stores are both `prepared expired`, where it expected a presumed abort | That [could split a transaction](bugs/expired-sibling-on-same-store.md) |
| The archive's tests restore with `plan-restore` and `restore --plan` instead of `extract-backup`. The branch `late` must now be absent until its commit, where the test used to commit it by hand | The command is gone. The rows must still equal the store's |
| The archive's unit tests expect a complete round to be restorable by itself, one round earlier, and prune by running time | [A round has its own horizons](restore.md#the-horizon) |

## Verdicts on damaged tables, forced removals and the restore

A model that wrote none of these changes read the old and the new version of each test. It ran none of them.

| Change | Verdict |
|---|---|
| `OVERLOADED` only where a disk holds a failed leader's damaged table (030a4324) | Stricter: the tolerance covered every member, whatever its tables |
| `OVERLOADED` on the winner of an election (a5b1cf88) | Wider than before, by a case that the design intends. It needs a table that a fault damaged, byte for byte, and changes no check of a response's content. A request for a voter's files never expires, so such a member may later get a damaged table from any source unnoticed |
| The operator tries each member in turn (030a4324) | As strict: each member is still asked, with the same timeout. The order is fixed, and one random draw is gone, so a seed with a lost ID has another schedule |
| The two tests of a forced removal (0990952a) | The test of one side is stricter, because it requires `Refused`. The other no longer asserts that a leader's first attempt fails, which was a step of the old design. Its results and final members are the same |
| `assessment.rs` (522bde1e) | As strict: one exact expectation, now the safe one |
| `plan-restore` in the archive's tests (690ee4bc) | Stricter: the restore must decide `late` itself, and an error must name the damaged file. The assertion that a failed extraction leaves no directory is gone, because a restore resumes. `a_restore_that_is_killed_at_any_time_…` checks an unfinished directory, but after a kill, not after damage |
| The archive's unit tests (690ee4bc) | As strict for points, pruning and verification, whose expectations stay exact. The test of a base now compares the concatenated parts, so only the tests on real stores check the files' names and boundaries |

## Thread packing, and a race with the first checkpoint

| Change | Reason |
|---|---|
| `busy_connections_get_a_thread_each_despite_idle_ones` replaces the test of `ThreadBalancer` | That type [is gone](thread-packing.md) |
| `a_successor_has_the_fence_of_a_branch_and_rebuilds_no_index` waits until both followers have the leader's checkpoint | It failed once: the group was 1.3 s old, and its successor rebuilt its index. A leader sends checkpoints once a second, so the follower probably had none yet. The assertions are unchanged |

A model that wrote neither change found both as strict. The first still requires that connections with work reach every thread, now beside idle ones instead of short ones. The second keeps its assertions, and sets the fence after the wait, so the successor must still get it from the log. The cause of its one failure was not reproduced.

## The JTA record check in CI

`RecordCheckTest` now passes `--access-rules`, which adds TLS and a revocation to the same faults and checks. A second model found it stricter: no fault, timeout or check is removed. Nothing asserts that a revocation refuses a request, which only the tests of the access rules do, and CI no longer runs this check in plain text.

## The SeaweedFS test

It now keeps its ports reserved, and fails with the server's log if that exits. It once timed out before the bucket existed, and the log was lost. The ports were free for seconds while other tests opened connections, which is the probable cause. No limit or assertion on xalog changed. A second model found it as strict: a server that exits now fails the test sooner.

`ChildProcess` of the Java tests now waits with `Process.waitFor`, because `onExit` once polled a reused process ID (5521f835). That model found the same exit status and kill, and no other use of `onExit`.

## A pause in the test of the slow-request log

`a_group_tells_slow_followers_from_the_slow_disk_of_its_leader` now waits until its followers have stopped before it sends its read. Once that read was not logged as slow, probably because a follower confirmed it before SIGSTOP took effect. The assertions are unchanged. A second model found it as strict, and replaced its polling of `/proc` with `LocalNode::pause`, which already waits.

## Snapshots in the JTA record check

`RecordCheckTest` now also passes `--snapshots`, and every booking thread makes some last-committed reads. The run of three voters in `recordcheck/check` also has the fault `resume-deposed`. The earlier faults and checks are unchanged. No second model has checked this.

## Flaky tests before 0.3.0

| Test | Cause | Change |
|---|---|---|
| `top_ranks_the_keys_of_a_fleet_…` | With 24 copies on one core, 27 of 96 runs failed. In 26 the report's keys differed, and in each of the ten that were read, conflicts were missing, because `top` shows only the last 5 to 10 s. The log of the original failure is lost | An attempt that takes 5 s or more is discarded unread, and the next starts from an empty window. The counts must still be exact. 21 of 21 runs pass, with 8 and 13 copies on one core; 24 were not tried again |
| Two cases of `OneSyncCommitTest` | Each failed in a `put` without a fault, in a run of the class that took 150 s instead of 27. The request timeout of 2 s, which only an unknown outcome needs, also applied to healthy requests | Only the wait for the outcome has 2 s, and requests have a minute, as in the other cases. No assertion changes. A stall of a healthy request for less than a minute now passes. `FleetTwoPhaseTest` (3 s) and one case of `SiblingResolverTest` (1 s) need their requests to time out, and keep that exposure |
| `a_process_that_keeps_writing_to_a_full_volume_…` | [An open bug](bugs/k28-another-process-takes-the-reserve.md) | None: it is right to fail |
| `check-upgrade` | At a load average of 160, a slow leader handed over during the fleet backup, which [fails it](../docs/backup.md) | The backup is repeated only if a member has logged such a transfer during it |
| `check-planted-bugs` | Five unpatched runs of 50,000 schedules preceded any patch, and the fastest took 8 minutes | The seed or test that reports a bug must pass without the patch. A violation in another seed of the unpatched code is now left to the simulation's own runs |

### Attempts to restore strictness

| Test | Result |
|---|---|
| `counter_threads` | Restored in part. Each process again needs one whole `clean_log`, which starts under load. If it has not returned after 1,500 commits, the clients pause until it does, and then continue until the power loss |
| `verify_names_a_damaged_object_until_it_is_pruned` | Restored: `accept-data-loss` must refuse what the failed restore has left |
| `a_majority_of_a_group_has_a_restore_once_it_is_recorded` | Gone with the records of restores |
| The uptime in `a_rollback_of_an_unknown_xid_is_unproven_…` | Stays: the old form required a wrong answer |
| `clients_that_stop_reading_their_scans_…`, and the full window beside a stalled branch | Stay: the old forms fail if a busy machine makes a request miss its deadline, which is allowed |
| `OVERLOADED` on the winner of an election, and recordcheck's image without a current member | Still wider than necessary. The first case occurred in one of about 2,500 seeds, too rarely to validate a narrower condition |

The model that made the changes of these two tables has had no second reader.

## Changes after 0c0c2340

A model that wrote none of them read each change to an existing test, checker or planted bug in `0c0c2340..1444b59e`, apart from its own above. None is weaker. It did not review the new checkers and the new Spin model, and ran only the simulation and its planted bugs.

| Change | Verdict |
|---|---|
| `SlowStoreTest` delays a response in each case that needs it, and waits for one more `Execute` instead of the second | As strict: the same setup and assertions, and two new cases |
| The JTA record check has last-committed reads, snapshots, feeds, faults of members and verified cold values, and CI passes `--snapshots` | Stricter. An unflagged last-committed read must meet the standard of any read. The larger volume and PostgreSQL's connection limit only admit the larger load |
| Its final read scans smaller ranges, one at a time on each store | As strict: it reads the same registers with the same timeout |
| Its planted bug `reader-unlocks-early` runs with 32 threads instead of 8 | The same fault and the same required violation. CI's smaller load is less likely to find it |
| `recordcheck/check` adds `resume-deposed` | A new fault. The run has the same 20 s, so each other fault is drawn less often |
| The index's model sweeps up to four parts | Stricter: the same entries in the same order, and a quarter of the cases still sweep the whole range |
| The feed's tests decode a page's commits, and `head_allocation.rs`, `change_feed.rs` and the watcher's test share helpers | No assertion changes |
| `feed-first-batch-repeated` and `snapshot-marks-changed-keys` follow their code | The same faults, and both are caught |
| `another_applications_vote_on_a_store_without_a_claim_decides_no_booking` | A new expected failure, for [an open bug](bugs/unclaimed-series-accepts-foreign-vote.md) |

## Two preconditions that the fixes after 0.3.0 made unreliable

| Test | Cause | Change |
|---|---|---|
| `repeated_reads_that_wait_for_a_branch_do_not_block_its_decision` | It needs eight reads that run again because their responses exceed the stream's budget. In about 1 of 20 runs, the client read fast enough that only four to seven did. A first change, which blocked the client only until the second vote, still failed 3 of 120 runs | The client reads nothing until the reads have run. The first commit therefore comes from the command line; the second still shares the reads' stream. The assertions are the same |
| `restore_asks_the_operator_if_a_commit_may_have_expired_or_been_released` | It took a lookup without the outcome for its discard. A lookup now omits an expired outcome that the store still has, so the backup sometimes proved the commit | It repeats the cleaning until a node without a retention lacks the outcome. The assertions are the same |

## Tests that failed for a reason outside the system

| Test | Cause | Change |
|---|---|---|
| `a_process_that_takes_the_reserve_too_only_delays_decisions` | If the cleaner frees each segment in time, decisions never stall, but wait about 1.3 s for each of its passes. All 6,000 then took 95 to 110 s, so the test's timeout of 120 s asserted a speed. That case was 4 of 18 runs, and 7 of 18 with 0.3.0 | It waits for as long as decisions continue. It still requires 1,000 before any stall, all of them, and the recovery |
| `NodeChannelTest.concurrentMessagesOfAnySizeCrossFramesAndWindows` | The test's server shrinks the window to 10,000 bytes. If the client has sent more before it sees that, Netty's server may never send a `WINDOW_UPDATE`. A first message of 16,350 bytes hung 2 of 10 connections, and one of 1 byte none. A node only enlarges the window | A small message comes first, as a client's handshake does |
| `a_later_backup_copies_the_difference_and_follows_the_cleaner` | It read `was_rebuilt` from the log's last line, and failed once on a loaded machine. By inference, another line had followed | It reads the last `was_rebuilt`, and prints the log |
| `snapshots_show_one_instant_and_whole_transactions` | One rare event was in none of its 40 seeds, after changes that alter every schedule | The same seeds run, and up to 160 more while an event is missing |
| `values_are_accepted_while_the_first_file_set_to_one_of_two_followers_stalls` | If a follower won the first election, the stall also hit the file set for the test's leader, to which no leader hands over without an index any more | The stall spares that member. Its own file set to one follower stalls as before |
| `damage_to_any_segment_loses_only_its_rows_and_no_old_row_passes_as_current` | It searched a segment's bytes for a branch's name, and failed once for a missing sealed segment. The cleaner compresses the decisions that it copies, which is the inferred cause; 23 more runs passed | It also searches that segment's `dump` for the XID |

## Weaker after a change of the upload timeout

[A shorter first timeout](bugs/lost-responses-stop-rounds.md) makes a slow link lose its first attempts. By a second model's reading, `concurrent_uploads_complete_on_a_slow_link` is weaker, since it allows five failed attempts instead of none, and so is `the_timeout_follows_a_link_that_becomes_faster_or_slower`, with three instead of one. `an_upload_without_a_response_times_out` is stricter.

## Races that a loaded run of CI showed

- `commit_that_a_process_with_a_copy_of_the_log_has_rolled_back_is_not_reported_as_complete` failed 21 of 1,200 runs. A trace showed that the owner had reconnected before the node saw the copy's stream end, so the node revoked the owner again, and the commit's outcome stayed unknown. That answer is right. The test now restarts the nodes instead of closing the connections, and has the same assertions.
- `FleetSnapshotTest` failed 4 of 18 runs beside other work, because `xalog clean` lost its node. In the two logs that were read, the leader had handed over for lack of CPU time. The tests now repeat the command on a new leader. One more run waited in vain for both followers to count, at a load of 280. Its logs were deleted, and the cause is unknown. A failed Java test now keeps its directory.

## The standby, a full volume, the offline check and two unknown outcomes

A model that wrote none of the first four changes read and ran them. It made the last two, which have had no second reader.

| Change | Verdict |
|---|---|
| `a_promoted_standby_equals_a_recovery` sends the batches before it stages (146194da) | Weaker: no promotion directly followed a staging with an unreplayed log. A new test compares those 12 promotions with a recovery, without the assertion on timing that had failed |
| `SETTLING_TIME` of 120 ms instead of 20 (947efb1d) | As strict. It follows the standby's interval, and allows one replay where it allowed four |
| `deletes_on_a_full_volume_wait_…` settles first, and leaves 3 MiB instead of 4 (c5822cc1) | As strict, but less space could have refused the deletes before the memtables did. It now asserts their size at the refusal |
| `verify_offline` runs only in the random schedules (c5822cc1) | Weaker than necessary: only the callers that inject damage needed the exemption. It runs again in the exhaustive schedules, the races and two tests of a rebuild, for 5% more CPU time in one of them |
| `DisklessTest`'s lost votes follow a read on both stores, as do those of `FleetManagerTest`'s unknown outcome | They failed with `attempts=2` and `3`. Without a lock, [a slow store votes first](slow-store.md). After its failure the other is never asked, so the rollback is certain, and the retry is right. One first response of 160 ms suffices. Delaying that response by 2 s gave 52 attempts without the read, and one with it. The assertions are the same |
| The tests of a server's waiting threads first give the backlog an age of 15 s | [The rule has changed](saturated-rows.md#only-a-lasting-backlog). The assertions on the limit are the same |
