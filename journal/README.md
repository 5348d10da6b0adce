# Journal

Each entry has a problem, the options with their numbers, and the wrong guesses. Its figures are of the build at that time; [docs/performance.md](../docs/performance.md) has the current ones.
An option marked † was rejected by argument, and not built.

## Storage

| Decision | Result | What lost |
|---|---|---|
| [Log framing](log-format.md) | Whole 4 KiB blocks, one sync in flight, a checksum for each value | Rewriting the last block†; one checksum for a record† |
| [Log writes](log-writes.md) | Buffered writes to recycled or zero-filled segments | `O_DIRECT`, io_uring, `fallocate`, appends |
| [Index](index-choice.md) | A custom LSM tree: 299,000 branches/s | The `lsm-tree` crate: 107,000; RocksDB†; redb† |
| [Index repair](index-repair.md) | Restore only the damaged key ranges, online; a parallel rebuild takes 7 s instead of 64 | Dropping the table†, which revives rows; a second index† |
| [Descriptor caches](descriptor-caches.md) | A cached file opens on the request thread: five times the reads | Opening on a blocking thread; taking the connections' descriptors† |
| [Large branches](large-branches.md) | Values are staged in the next segment's file: other branches' p99 fell from 140 to 6 ms, without mirrors | Interleaved chunks†; writing into the spare segment† |
| [Cleaner](cleaner.md) | Greedy victims; a tombstone horizon for each segment | Cost-benefit and oldest-first victims; counts of dead versions† |
| [Cleaning a cold store](cold-cleaning.md) | One sweep of the index marks the live values; live lists free tombstones | A lookup for each value; dead offsets in the index; liveness from compaction†; stable value addresses† |
| [Log space](log-space.md) | A throttle on the size of all files, every 10 ms | A throttle on dead data between passes, which reached nearly twice the bound |
| [File systems](file-systems.md) | XFS and journalled ext4; a reserve on each volume | `chattr +C` on btrfs |
| [Full volume](full-volume.md) | A reserve that shrinks by one write and refills | Deleting it whole: another process took the space |
| [Cold reads](cold-reads.md) | io_uring loads the page cache until it is full; then `O_DIRECT` | Blocking threads; buffered reads into a full cache |
| [Device reads for a cold branch](cold-branch-reads.md) | Resident filters, and one read for each key: 3.5 reads instead of 5.1 | Fingerprints and positions in memory |
| [Device writes](device-writes.md) | A large leader's position goes to `log/synced`; rarer timed checkpoints | A manifest of differences† |
| [Terabytes as a test](terabytes.md) | Generated sparse segments; marks spill to a file; filters follow the store | Loading through a node; a larger default cache† |
| [Restart](restart.md) | A limit on cold reads, a delayed read-ahead, earlier checkpoints beside stalled branches | One FIFO queue of reads, whose goodput fell to zero |
| [Mirrors](mirror.md) and [their protocol](mirror-protocol.md) | A physical copy, pipelined on its own connection | One batch in flight; appends over gRPC; logical replication†; a Raft library† |
| [A mirror's space](mirror-space.md) | A budget for the cleaner; discard only a redundant copy | Installing pass by pass†; always discarding†; pins on the node† |
| [Reads on a mirrored node](mirror-reads.md) | An empty append that writes nothing | An empty record; a lease†; a gRPC call† |
| [Two histories](two-histories.md) | Discard records only with a proof that they were never acknowledged | Timeline IDs†; three rules that Spin or the simulation refuted |
| [Failover](failover.md) | Elections on the mirror protocol, with readmission after each restart: about 0.5 s without a commit | A Raft library†; etcd† |
| [Continuous replay](standby.md) | A follower replays each checkpoint's tail before installing it: the engine opens in 10 to 13 ms at 20,000 bookings/s | Replaying at promotion: up to 1.6 s; rebasing one replay† |
| [The promise check](promise-check.md) | A node stores its epochs, so that a successor's promise shows its disk to be old | Only the highest epoch†; treating every later promise as a successor's† |
| [Outcome retention](outcome-retention.md) | Expiry counts running time, with two offsets from the uptime | The wall clock; crediting an hour for each restart†; one persistent clock† |
| [Hard-linked copies](hard-links.md) | The writer checks the link count before each batch: 1.2 to 1.3 µs | Refusing to start†; copying at startup† |
| [Resumed transfers and unrelated files](resumption-and-unrelated-files.md) | A hash of the whole input; a command for one node marks no store stale | Length and modification time; resuming only in the same incarnation† |
| [Verify, import and export](offline-tools.md) | One sequential pass; import divided by key hash | A random read for each row†; consecutive batches† |
| [Salvage](salvage.md) | The index names the lost keys; without it, only rows after the last gap are current | The log alone; serving what is left† |
| [Withdrawing mirrors](mirror-withdrawal.md) | Every replicated store is a group | Mirror mode, which has no quorum |
| [The control plane](control-plane.md) | One state machine without I/O, for one to five voters | Rules in eight files of async tasks |
| [Demotion](demotion.md) | A restart is safe from 3.25 s after another member's death | Failover while a paused member is demoted |
| [Rolling upgrades](rolling-upgrades.md) | An active format, which only `finalize-upgrade` raises | One version for the disk and the wire |
| [Damage by batch](damage-by-batch.md) | A follower keeps its vote, and requests the repair | Disqualifying the whole copy |
| [A slow follower](slow-follower.md) | Space and cleaning follow the best write quorum | Waiting to spare a follower the discard of its copy |
| [Retention](retention.md) | Each pin has a holder, a priority and a budget | One limit, which dropped every pin |
| [Snapshots](snapshots.md) | A pinned index version; the nodes apply the rule for branches in doubt | That rule in each client |
| [Scans in log order](log-order-scans.md) | A sweep of the index marks the rows, and the log is read sequentially | One disk read for each row |
| [A branch's cost in a group](group-costs.md) | One sync on followers, commits that share a sync, and no padding on the wire | A second sync for the extent of a follower's write |
| [A leader's commit path](commit-path.md) | Commit on any write quorum, and send batches ahead of the leader's sync | Waiting for that sync |
| [The reply queue](reply-queue.md) | One queue without I/O requests every reply's sync; the writer has explicit stages | One task that starts all batches† |
| [Follower confirmation](follower-confirmation.md) | The follower in the client's zone confirms the leader's provisional response | Unconfirmed reads†, follower reads†, leases† |
| [CPU time at a fleet's fan-in](request-path.md) | Deferred responses, a slower standby and sleeping monitors; the goal stays missed | Asynchronous direct writes, which only move CPU time to the kernel |
| [What bounds a group](group-limits.md) | A query of only a file's length keeps its inode clean; the targets stay missed | Late members; lockstep; an inline sync; LZ4 |
| [Segment ends](segment-ends.md) | An unreplicated log ends a segment while its copies have room | Dropping the periodic manifest write |
| [Degraded leaders](degraded-leaders.md) | Each member reports one delay; a much slower leader hands over | A detector for each cause† |
| [Refilling a member](refill.md) | Paced, and mostly without a pin: p99 rises 1.2 to 1.5 times | Copying at full speed: 1.5 to 9.5 times |
| [Many segments](many-segments.md) | A copy-on-write list with cached aggregates | A persistent map†; larger segments† |
| [Filters of outcomes](outcome-filters.md) | Kept longest in the cache: 0.06 reads for a random XID | Smaller filters alone: 0.89 |
| [The change feed](change-feed.md) | Cleaned head segments stay as history | |

## Operations

| Decision | Result | What lost |
|---|---|---|
| [Verifying by a sort](verify-by-sorting.md) | Compare the index with a rebuild's sort: 1.5 times a rebuild's CPU time instead of 14 | A lookup for each value; live offsets and digests†; a pass for each key range† |
| [Segment headers](segment-headers.md) | Save them in one file, and prove it by two headers | Parallel reads†; incarnations in the manifest†; partial file sets† |
| [Resumable checks](resumable-checks.md) | The scrub and backups continue after the last checked file | Reading a whole backup at each run; a random sample† |
| [Fleet backups](fleet-backup.md) | Hold votes, commits and releases while every log tip is read | Holding only decisions, which failed the audit; timestamps†; a resolver after the restore† |
| [The archive](archive.md) | Confirmed batches, full bases and a round each second | |
| [Restoring to a second](restore.md) | Each round reads every position twice, and the cut advances to include votes | Bounding the cut by the next round |
| [Roles](roles.md) | The subject's `OU`; deny by default; poll the files for renewals | An authority for each role†; lists of names†; SIGHUP† |
| [Access rules](access-rules.md) | Key prefixes for each subject, and a logged owner for each series of XIDs | Locks alone; claims in memory† |
| [Diagnostics](diagnostics.md) | A task-local recorder of waits, and client names in votes | A parameter through every function† |
| [Import formats](import-formats.md) | Resume by row count; one explicit type for numbers | A byte offset; inferring each row's type† |
| [The rolling upgrade](upgrade.md) | Store by store; every wrong order is refused with its cause | Messages with their own version† |
| [Timelines](timelines.md) | Ancestry orders restores | Clocks |
| [The fleet file](fleet-file.md) | Strict TOML, polled; a reload only adds | A version key†; a registry store†; file notifications† |
| [Names and certificates](names.md) | Lookups outlive connection attempts | Longer timeouts†; a resolver library† |

## The node's request path

| Decision | Result | What lost |
|---|---|---|
| [Threads](threading.md) | A connection stays on one thread; small batches sync inline | Work stealing; a writer thread for every sync |
| [Thread packing](thread-packing.md) | Connections move between as few threads as the load needs | A thread for each connection; a separate connection for read confirmations |
| [Hot path](hot-path.md) | A value cache, prefetching, fat LTO | Pinned threads; decoding requests in groups; profile-guided builds |
| [Background CPU](background-cpu.md) | Segment histories and a batched swap: from about 9 to 5 µs a branch | An index lookup for each survivor |
| [Memory on a cold store](memory-bounds.md) | jemalloc, and limits on memtables, passes and evicted blocks | Plain mimalloc: 140 MiB beyond the live data |
| [Memory](memory.md) | A pool of huge pages, since removed; the whole heap from a 2 GiB cache on | The whole heap at the default size: 617 MiB against a bound of 512 |
| [Lock table](lock-table.md) | Buckets of one cache line; partitioned range locks | 32 shards; one mutex for all ranges |
| [Lock policy](lock-policy.md) | One exclusive waiter for a key; refused writers get successive retry times | Unbounded queues; random backoff; refusals without a sync; sorted keys; parked requests |
| [Depth of a lock's queue](lock-queue-depth.md) | Longer queues while conflicts are rare | Always; a budget of time |
| [Counters](escrow.md) | Escrow state inside the key's lock; the commit logs the absolute value | A table of counters†; tracking every counter during a replay† |
| [Field updates](field-updates.md) | Escrow on byte ranges, in the key's lock queue; a contended row alternates between its readers and its adds | First in, first out; queued votes†; timestamped writes†; a copy of the row in each vote† |
| [Field updates in the clients](field-update-clients.md) | With the vote; the protocol version is checked for each stream; the history checker treats a field as a counter | An immediate request†; refusing older nodes† |
| [Scans](scans.md) | Disjoint range locks and remembered gaps; one algorithm over bounds for both directions | A saved scan position; merging ranges in the lock table |
| [Range deletes](range-delete.md) | Batches of ordinary tombstones in the store, which skip locked keys; estimates from sampled index blocks | Smaller batches; writers from the range table; range tombstones† |
| [Lock release](lock-release.md) | Before the commit's sync: 44 to 74% more updates of one key | After it, which is simpler |
| [Flow control](flow-control.md) | Own gRPC framing, with memory budgets | tonic's framing, which exceeded a 1 GiB cap |
| [Admission queue](admission-queue.md) | One short queue that refuses the excess, so that decisions pass throttled branches | Pausing the stream; one bound for all clients†; an estimated rate† |
| [Forty nodes on one disk](shared-disk.md) | Reusing victims; an idle interrupt CPU | Skipping the inode write, which is not always durable; sync polling, which helped only there |
| [Where the time goes](time-breakdown.md) | On one machine, 95% of a request waits for the shared disk; the median is 2.5 times the limit | |
| [Removals](removals.md) | A mechanism that gains less than the noise goes; jemalloc costs 3 to 5% of CPU | Spinning before a lock; the `cachestat` probe; eviction by heap address; a lazily ordered map |
| [Structure](structure.md) | Components with their own types: the largest import circle fell from 45 files to 6. The coordinator is in layers, a word has one meaning, and benchmarks are a second program | New types alone, which enlarged it to 55; a separate type for the state machine† |

## Coordinator and clients

| Decision | Result | What lost |
|---|---|---|
| [One sync to commit](one-sync-commit.md) | Durable votes decide; a resolver fences each prepared branch that it asks | A durable session epoch†; a fence on a range of XIDs† |
| [Recovery with an old log](coordinator-recovery.md) | Fence the earlier streams, then ask the siblings | Waiting†; a designated first node†; a token in each commit† |
| [Hot keys](coordinator-hot-keys.md) | Key queues in the coordinator, for one process | Timeouts alone, ordered locking, wait-die, rounds |
| [Load control](load-control.md) | An adaptive lock timeout and admission limit: fewer retries, no more throughput. Replaced by the [lock policy](lock-policy.md) | A fixed 5 ms; counting every conflict |
| [Overload](overload.md) | A window for each stream | Counting unanswered requests, which blocks other keys |
| [Overload from many processes](congestion.md) | The node signals congestion, and each client limits its concurrency | Shedding in the node |
| [The main job at full size](full-size.md) | 40 groups hold 30,000 bookings/s at 1.4 times the limit's latency, and saturate on exclusive rows | |
| [One benchmark for the main job](fleet-benchmark.md) | A network namespace for each zone, and steps that share only files | netem†; a TCP proxy† |
| [The main job with 1 ms between zones](zones-on-one-machine.md) | Field updates at Zipf 0.99 keep 85% of the uniform rate; one machine then waits for its disk | |
| [Saturated rows](saturated-rows.md) | After a backlog of 15 s, half of a server's threads may wait for a turn, and a key with a backlog is no congestion | That limit from the first conflict on; permits that pause in a key queue; a shorter backlog in the node† |
| [Isolating an overload](overload-isolation.md) | A retry queues as if it had begun 1 s later | Oldest first; strict priority |
| [Recovery from a burst](burst-recovery.md) | A silent store's branch runs first | Other weights of congestion; a fixed limit |
| [One slow store](slow-store.md) | Its branch runs first | Earlier rollbacks†; a limit on its waiters† |
| [Rack storm](storm.md) | Restarted nodes first, with slow start; a retry after 200 ms without a response | The order alone; a short keepalive† |
| [Separate machines](scale-out.md) | A send interval: 14 to 25% more | More coordinators |
| [Batching the decision log](coordinator-batching.md) | One-sync commits are logged every 50 ms: 7,040 bookings/s on hot keys | A write for each commit: 5,710 |
| [Clients of a group](client-failover.md) | Poll every member beside the open stream | Following hints in turn†; closing a silent stream†; connections to followers† |
| [Coordinator CPU](coordinator-cpu.md) | The transaction decodes its responses | Prefetching, which was within the noise |
| [Other workloads](wide-workloads.md) | Paced `Recover` scans; one read for adjacent values | Pages of 10,000 branches; one buffered extent |
| [Java write buffering](java-deferred-locking.md) | Only writes to locked keys, unless deferred locking is on | Buffering every write by default, which permits write skew |
| [Narayana's serial calls](java-sibling-requests.md) | Siblings' prepares at the first prepare, and their commits after the first commit | Pipelined operations; Narayana's asynchronous settings |
| [Profile under Narayana](narayana-profile.md) | Retried work defers its unconditional writes, and locks in parallel: 2.9 to 3.7 times PostgreSQL in short runs | Other lock policies; one network thread; all commits at once |
| [A dead client's keys](bound-branches.md) | Branches bound to a stream, and the node's pings | A short keepalive timeout†; heartbeat requests† |
| [Managers' default settings](java-manager-defaults.md) | Refuse unsafe settings; a log ID in each prepare | Matching the manager's name alone; a stack of associations |
| [The JTA decision log](java-decision-log.md) | One checksummed, locked file for both managers | The managers' own logs; the Artemis journal |
| [Java retries](java-retries.md) | Branches report to the thread's current attempt | Searching the exception's causes†; a variant for each transaction API† |
| [Java XA errors](java-xa-error-codes.md) | `XAER_RMFAIL` while in doubt; a serializable resource | `xaAssumeRecoveryComplete`† |
| [One XAResource](java-single-resource.md) | A one-phase commit runs the one-sync protocol | A resource for each store, as the default |
| [JVMs without a disk](ordered-ids.md) | A rename at the vote, and one watermark for each node | A released range for each dead JVM |
| [Typed records](typed-records.md) | CBOR rows whose conditions travel with the vote; each write checks its table's catalog row | Trusting the deployment during an index build†; checking only the updated field's name |
| [Supported pools](java-supported-resources.md) | A short tested list, and refusals | Guards that inspect call stacks |
| [The client's CPU time](java-client-cpu.md), and [JTA measurements](jta-measurements.md) | One network thread for all stores | Commits from that thread; delayed commits |
| [The Java transport](java-transport.md) | A thin gRPC channel on Netty's HTTP/2 codec | grpc-java's channel; sockets of our own |
| [What bounds a booking](jta-latency-causes.md) | The hottest row is always locked | Commits from the event loop |
| [The two-phase path](java-two-phase-cost.md) | All commits of young votes at once: 4.4 round trips instead of 6.5 | Reserved ranges; a response before the first commit's sync |
| [A Java caller's own I/O](java-caller-io.md) | The network thread stays | An event loop that callers run: 6 to 11% of the JVM's CPU time |
| [The Java client's packages](java-client-structure.md) | Internal packages by job, and a seeded test of the commit | Public accessors†; a module† |
| [Copies of a decision log](unmarked-arbitration.md) | A recovery fences every vote first | The first writer as the arbiter† |

## Proof of identity and ownership

- [The check of releases on admin calls](admin-releases.md)
- [One fleet and one history for each archive](archive-ownership.md)
- [Owners of branches, and whose evidence counts](branch-owners.md)
- [Beside xalog, the Java client accepts only known resources](java-accepted-resources.md)
- [Fleets that resume from one memory image](java-memory-images.md)
- [The memory of waiting requests](request-memory.md)
- [One process for each member ID](single-process.md)
- [A write to a store and a change to an entity have one outcome](spring-entity-changes.md), replaced by [entities that behave as under `JpaTransactionManager`](spring-jpa-parity.md)
- [What proves the decision of a two-phase branch](two-phase-evidence.md)
- [An application is identified by its subjects](application-identity.md)
- [A clock may add a refusal between two restores](dated-timelines.md)
- [Proving a single voter's last sync outside its segment](synced-position.md)

## Checks

| Decision | Result | What lost |
|---|---|---|
| [Simulation](simulation.md) | Check each reply, and track what it reveals | A search for a linearization† |
| [History checker](history-checker.md) | Record in a proxy; order versions by their locks | Recording in the application† or the node† |
| [Verifying counters](counter-verification.md) | Bounds over the possible holders, and 12 planted bugs; it found three real ones | Counting each increment by itself: 40 false violations |
| [Review of the one-sync commit](one-sync-review.md) | No wrong answer among 715,997 commits under 1,520 faults | Reporting a resolver's decision before a participant confirms it |
| [Review of the storage changes](storage-review.md) | Four faults in combinations of the cleaner, the repair and mirrors; four checks tightened | |
| [Following the manual](manual-walkthrough.md) | No wrong answer; five faults in recovery and in the commands | A note in the manual for each† |
| [Benchmark audit](benchmark-audit.md) | A linear hash of counters and keys | A model of every row†; totals only† |
| [Benchmark processes](benchmark-processes.md) | Child processes join a group; goodput and refusals beside latency | Pipes to the parent†; one latency for commits and refusals† |
| [The group model](group-model.md) | One Spin model with 30 mutations; it and a review found five faults | Three models of fixed sizes |
| [The group simulation](group-simulation.md) | One to five voters, and recovery once faults stop | The mirrored simulation |
| [Check of JTA](jta-record-check.md) | No violation among 179,212 bookings under 904 faults | |
| [Check of the commit path](commit-path-check.md) | Power losses after slow syncs; no lost or wrong answer | The earlier faults, which missed a planted bug |
| [Check of the known losses](known-losses-check.md) | Two wrong answers, both fixed | |
| [Final check of the promises](final-check.md) | No violation in production shape; a forged vote stays open | |
| [Checks of the release](release-checks.md) | Upgrades, 182 planted bugs and 117 earlier reproductions | |
| [Checks of the fixes since 0.3.0](correctness-checks.md) | Upgrades, 194 planted bugs and 305 reproductions, of which three still show their bug | |
| [The time of CI](ci-time.md) | Parallel Java tests, beside the other jobs | A template of PostgreSQL's cluster†; test data in memory† |

## Records

[A check of access rules, fences and forced removals](third-check.md), [a check of restores to a time](restore-check.md), [a fleet under Narayana](fleet-under-narayana.md), [what the fixes since 0.2.0 cost](correctness-costs.md), [verdicts on the bugs known at 0.2.0](known-bug-verdicts.md), [a review of changed tests](changed-tests.md), [prior art](prior-art.md), [the untuned baseline](baseline.md), [bugs up to 0.2.0 and what found them](bugs.md), and the runs and goals of [0.1.0](measurements-0.1.0.md), [0.2.0](measurements-0.2.0.md) and [0.3.0](measurements-0.3.0.md), with those on [forty machines](forty-machines.md) and of [failovers on separate machines](failover-on-machines.md).

## Bugs

Those found since 0.2.0, one file each. The testers were models. `Scripts` names their reproductions, of which commit 4f113357 has those of open bugs in `reproductions/`. K numbers are [entries of their list](known-bug-verdicts.md). [The README](../README.md#known-issues) lists the open bugs.

### Closed

- [An abandoned restore of a group serves new clients](bugs/abandoned-group-restore-serves.md)
- [An abandoned restore that has met a client of the current one in its first run never marks itself stale](bugs/abandoned-restore-lists-current-one.md)
- [A restarted abandoned restore serves old rows](bugs/abandoned-restore-serves.md)
- [Narayana never rolls back a suspended transaction that the application has abandoned](bugs/abandoned-suspended-transaction-keeps-connection.md)
- [Deletes of absent rows use up the reserve](bugs/absent-deletes-consume-the-reserve.md)
- [No record is imported if Narayana's `localOSRoot` starts with a separator](bugs/absolute-local-root-imports-no-record.md)
- [`accept-data-loss` fails on a full volume, although the reserve is intact](bugs/accept-data-loss-ignores-reserve.md)
- [`accept-data-loss` on a restored, unchecked directory removes its cut, so a split fleet passes the check](bugs/accepted-loss-skips-fleet-check.md)
- [`add-member` says that most addresses are no members if one of two is not](bugs/add-member-miscounts-endpoint.md)
- [After a failed `add-mirror`, `clean --segment` no longer removed a damaged value](bugs/add-mirror-blocks-damaged-value-procedure.md)
- [`add-mirror` and `replace-member` never returned if the new copy's disk had stalled](bugs/add-mirror-hangs-on-stalled-disk.md)
- [One `AdvanceSnapshot` request takes over 2 GiB to decode](bugs/advance-snapshot-decodes-unbounded-list.md)
- [The advised `xalog rollback` asks another node](bugs/advised-rollback-asks-other-node.md)
- [After another thread's setRollbackOnly, Agroal commits a repeated statement alone](bugs/agroal-concurrent-rollback-only-commits-row.md)
- [A reader sees undecided writes by altering a fleet snapshot's message](bugs/altered-snapshot-shows-undecided-write.md)
- [A proxy around PostgreSQL's resource hides a caught SQL error, and the booking splits](bugs/aop-proxy-hides-aborted-branch.md)
- [The archiver continues from an old disk](bugs/archiver-accepts-reverted-disk.md)
- [A restarted archiver counts no gap if every round is deleted but the marker is not](bugs/archiver-hides-deleted-rounds.md)
- [The archiver of a restored copy takes over `latest`](bugs/archiver-of-copy-takes-over-latest.md)
- [The archiver makes a fleet restorable that fails its check](bugs/archiver-passes-omitted-added-store.md)
- [After an inner booking, incrementing the same property of the outer, outdated entity undoes that booking's increment](bugs/assignment-hides-outdated-entity.md)
- [Retried `@Async` bookings block their executor while they wait for their own tasks](bugs/async-bookings-starve-their-executor.md)
- [Another Atomikos's checkpoint fails a start in the same directory](bugs/atomikos-checkpoint-fails-neighbours-start.md)
- [With a clock that is behind, Atomikos rolls back a branch of a logged commit](bugs/atomikos-clock-step-splits-booking.md)
- [Atomikos's close() deadlocks with a node's recovery thread](bugs/atomikos-close-deadlocks-with-node-recovery.md)
- [Atomikos's `commit()` leaves keys locked if it races with `setRollbackOnly`](bugs/atomikos-commit-races-rollback-only.md)
- [Under Atomikos, commit() completes nothing if another thread calls setRollbackOnly](bugs/atomikos-concurrent-rollback-only-keeps-thread.md)
- [An Atomikos JVM on a copied directory rolls back another JVM's decided branches](bugs/atomikos-copied-directory.md)
- [Under Atomikos, a booking whose decision was not written keeps its locks for 5 minutes](bugs/atomikos-failed-decision-keeps-locks.md)
- [One failed open, or a forced shutdown, erases Atomikos's log](bugs/atomikos-failed-open-erases-log.md)
- [Under Atomikos with DBCP and MySQL, a statement after a failed suspend commits alone](bugs/atomikos-failed-suspend-commits-mysql-row.md)
- [Under Atomikos with DBCP, a statement after a failed suspend commits alone](bugs/atomikos-failed-suspend-commits-row.md)
- [A clock that was once ahead makes a copy of an Atomikos log claim later runs](bugs/atomikos-fast-clock-claims-later-runs.md)
- [Atomikos's forced shutdown deadlocks with a commit that fails](bugs/atomikos-forced-shutdown-deadlocks.md)
- [After a restart, Atomikos makes a node forget an operator's rollback that contradicts its logged commit](bugs/atomikos-forgets-contrary-rollback.md)
- [After a failover to PostgreSQL's standby, recovery rolls back half of a logged commit](bugs/atomikos-forgets-unreplicated-commit.md)
- [Atomikos commits without a record after a failed write](bugs/atomikos-full-volume-skips-log.md)
- [An upgraded Atomikos JVM rolls back the committed branches of a JVM with a longer name](bugs/atomikos-imported-id-claims-longer-name.md)
- [An imported transaction under Atomikos reports a commit that PostgreSQL has rolled back](bugs/atomikos-imported-one-phase-commit-hides-rollback.md)
- [An interrupt blocks Atomikos's commit for ever, or makes a known outcome unknown](bugs/atomikos-interrupt-hangs-commit.md)
- [Under Atomikos with pgjdbc 42.7.11, a rollback commits a PostgreSQL branch](bugs/atomikos-join-commits-database-half.md)
- [Atomikos deletes a commit while a database's pool is not registered](bugs/atomikos-late-pool-splits-booking.md)
- [Atomikos's nested transactions split bookings and backups, and leave branches in doubt](bugs/atomikos-nested-transactions.md)
- [Atomikos reports a commit that PostgreSQL has rolled back after a caught SQL error](bugs/atomikos-one-phase-commit-hides-rollback.md)
- [Another Atomikos application in the log directory keeps a JVM from restarting](bugs/atomikos-other-jvm-blocks-restart.md)
- [Under Atomikos, another manager's log claims the transactions of a lost log](bugs/atomikos-other-managers-tmlog-claims-branches.md)
- [Atomikos's recovery rolls back branches of a running transaction, which then commits elsewhere](bugs/atomikos-recovery-rolls-back-live-transaction.md)
- [Under Atomikos, a restarted JVM delivers its logged commits to PostgreSQL after 10 s, not "at once"](bugs/atomikos-replays-database-commits-late.md)
- [Under Atomikos, a thread that has resumed a transaction cannot use its session as a worker](bugs/atomikos-resuming-worker-is-refused.md)
- [A second upgrade ignores the resources that Atomikos used during a downgrade](bugs/atomikos-reupgrade-forgets-resource-name.md)
- [A second upgrade ignores a commit that Atomikos logged during the downgrade](bugs/atomikos-second-upgrade-rolls-back-commit.md)
- [Under Atomikos, a write of a rolled-back transaction commits with another one](bugs/atomikos-session-writes-to-other-transaction.md)
- [An Atomikos JVM cannot restart after another in its directory has registered a further node](bugs/atomikos-shared-directory-blocks-restart.md)
- [During Atomikos's shutdown, commit() returns normally for a booking that has rolled back](bugs/atomikos-shutdown-acknowledges-rolled-back-booking.md)
- [After Atomikos's shutdown, a running booking commits its PostgreSQL half alone](bugs/atomikos-shutdown-commits-database-half.md)
- [Atomikos's forced shutdown deadlocks with a commit that ends heuristically](bugs/atomikos-shutdown-deadlocks-with-heuristic.md)
- [Under Atomikos, a database that is down stops the periodic recovery of another](bugs/atomikos-skips-later-databases.md)
- [A scan of a PostgreSQL standby deletes an Atomikos commit](bugs/atomikos-standby-scan-drops-commit.md)
- [Under Atomikos, a prepare of over 20 s keeps PostgreSQL's rows locked for 5 minutes](bugs/atomikos-timeout-leaves-prepared-branch.md)
- [Under Atomikos, a timed-out transaction of one fleet starts a two-phase commit, which no other resolver finishes](bugs/atomikos-timeout-prepares-two-phase.md)
- [A silent background reconnection makes a Python request with a short timeout fail, although its node is reachable again](bugs/background-attempt-fails-python-caller.md)
- [While a store is down, the second archiver copies nothing for up to 80 s after the first one dies](bugs/backoff-outlasts-other-archiver.md)
- [Nearly every fleet backup needs manual decisions if one manager uses two applications](bugs/backup-across-applications-needs-decisions.md)
- [A backup does not resume after a single node's restart](bugs/backup-does-not-resume-after-restart.md)
- [A backup that finds a damaged table does not tell the node](bugs/backup-hides-damaged-table.md)
- [One failed open on the node deleted a backup's index, or reported a healthy segment as damaged](bugs/backup-misreads-descriptor-exhaustion.md)
- [A fleet backup ignores a sibling's commit during the second half of its retention](bugs/backup-omits-unexpired-commit.md)
- [A rehearsal of a fleet backup commits a one-sync booking that production rolls back](bugs/backup-rehearsal-commits-undecided-booking.md)
- [A fleet backup replaces the only consistent cut with a fleet that is restored in part](bugs/backup-replaces-cut-with-mixed-fleet.md)
- [A bad sector in a mirror's unused space hid its intact batches](bugs/bad-sector-hides-mirror-batches.md)
- [A bad sector on a node with mirrors was never repaired](bugs/bad-sector-is-never-repaired.md)
- [A booking is not retried if it looks up and changes an entity that the request already has](bugs/booking-of-earlier-entity-is-not-retried.md)
- [With Spring Boot 3.5's pgjdbc, a cancelled wait for the standby still splits a booking](bugs/boot-driver-hides-cancelled-wait.md)
- [A brief 404 for the newest round makes the archiver discard every chain and base, without its gap alert](bugs/brief-404-breaks-archive-chain.md)
- [A wall clock that is briefly ahead sets `retained_age_ms` to 0 for long](bugs/brief-clock-step-zeroes-retained-age.md)
- [Beside a silent voter, a SIGTERM during a short pause of the other survivor skipped the demotion](bugs/brief-pause-skips-demotion.md)
- [21 deadlines that expired during one slow sync closed the connection](bugs/cancelled-calls-close-connection.md)
- [Each cancelled `Snapshot::create` leaks a snapshot, so a node's pause of 3 s blocks every application's snapshots and exports for 10 minutes](bugs/cancelled-create-leaks-snapshot.md)
- [On a full volume, branches that start with a delete and are rolled back use up the reserve](bugs/cancelled-deletes-consume-the-reserve.md)
- [A prepare that PostgreSQL's synchronous standby lacks counts as a vote](bugs/cancelled-prepare-counts-as-vote.md)
- [A Rust consumer that cancels its read every second never gets past a hung member](bugs/cancelled-read-never-leaves-member.md)
- [`Retries` does not repeat a lock conflict if the work has caught a `ConditionFailedException` earlier](bugs/caught-condition-disables-retries.md)
- [A caught SQL error splits a booking between xalog and PostgreSQL](bugs/caught-sql-error-splits-booking.md)
- [The check of a stale merge misses a property that the caller has changed too, and a merge before a `clear`](bugs/changed-property-passes-merge-check.md)
- [`xalog changes --prefix` prints no position while its prefix is quiet, so a consumer without lag cannot resume](bugs/changes-prefix-position-expires.md)
- [The chaos checker reports a split for a commit whose response was lost](bugs/chaos-audit-misses-unanswered-commit.md)
- [`xalog chaos` causes faults that it has not chosen](bugs/chaos-harness-exceeds-its-faults.md)
- [The checkers miss some planted bugs](bugs/checkers-miss-planted-bugs.md)
- [A checkpoint that outgrows the reserve deadlocks a full volume](bugs/checkpoint-exhausts-reserve-and-decisions-hang.md)
- [A checkpoint ends the node if no file descriptor is free for a moment](bugs/checkpoint-exits-without-descriptors.md)
- [Checkpoints of many in-doubt branches exceeded the memory bound, also after a restart](bugs/checkpoint-of-in-doubt-branches-memory.md)
- [One failed read of an intact checkpoint deleted it](bugs/checkpoint-read-error-deletes-index.md)
- [One slow follower makes a nearly full leader refuse values and deletes](bugs/cleaner-pause-refuses-deletes.md)
- [One failed read of the cleaner's output stopped the node](bugs/cleaner-read-error-stops-node.md)
- [The cleaner recycles a segment with a bad sector, and the node then cannot restart](bugs/cleaner-recycles-bad-sector.md)
- [A client that has followed a single node to its new address forgets that address, and never reconnects after the node's restart](bugs/client-forgets-moved-node.md)
- [A connected client forgets a sole voter's new address, and never reconnects after that node's next restart](bugs/client-forgets-moved-sole-voter.md)
- [After the documented conversion of a 0.1.0 store, its first change of leader cuts off every 0.1.0 application](bugs/client-of-0.1.0-loses-converted-store.md)
- [A client that connected to a single node does not learn of the members that are added](bugs/client-of-single-node-misses-its-growth.md)
- [Four tests of the Java and Python clients fail on a loaded machine](bugs/client-tests-fail-under-load.md)
- [A clock that is behind hides an accepted loss from `xalog transaction`](bugs/clock-behind-hides-accepted-loss.md)
- [After a backward step of a node's clock, the Java resolver rolls back a branch whose sibling has committed](bugs/clock-step-rolls-back-java-orphan.md)
- [Once an idle clone has been archived, the original's archiver exits](bugs/clone-locks-out-original-archiver.md)
- [An archiver takes an idle clone for its store if it cannot reach the original](bugs/clone-of-unreachable-store-is-archived.md)
- [A store is connected at an endpoint that is pinned to another](bugs/clone-receives-recovery-commits.md)
- [With two JVMs from one memory image, commit() returns without writing](bugs/clone-reports-unwritten-commits.md)
- [A second JVM from one memory image splits the first one's commits](bugs/cloned-jvm-splits-commit.md)
- [fleet.close() does not wait for the rollback of a running commit, and leaves its vote locked](bugs/close-abandons-rollback.md)
- [A commit raises `ValueError` if the Python client is closed meanwhile](bugs/close-during-commit.md)
- [After `Coordinator::close`, a transaction that reports a rollback keeps its locks for 60 s](bugs/closed-coordinator-keeps-active-locks.md)
- [A booking commits without its entities once Hibernate's factory is closed](bugs/closed-hibernate-factory-splits-booking.md)
- [`RecordRestores` could replace the manifest of a closed log](bugs/closed-log-records-restores.md)
- [Large values that were being read from the disk counted towards no limit](bugs/cold-large-reads-memory.md)
- [An authority that is commented out in the CA file stays trusted](bugs/commented-authority-stays-trusted.md)
- [A stream stopped reading while its repeated reads waited for the branch that its next request decided](bugs/commit-blocked-by-repeated-reads.md)
- [A snapshot's hold of commits ignores `remaining_time_ms`, and the request commits after its caller's deadline](bugs/commit-hold-ignores-remaining-time.md)
- [After a commit, a connection ignores a new `statement_timeout` of the server](bugs/commit-pins-statement-timeout.md)
- [`xalog commit` commits a one-sync vote that arrives between its two requests](bugs/commit-races-with-vote.md)
- [A one-sync commit returns although an operator rolled back a vote while another store was paused](bugs/commit-returns-over-operator-rollback.md)
- [On a full volume, commits of prepared deletes use up the reserve](bugs/commits-of-deletes-exhaust-reserve.md)
- [A committed one-phase transaction is reported as rolled back](bugs/committed-one-phase-reported-rolled-back.md)
- [One common entry joins two applications of one name](bugs/common-entry-joins-equal-names.md)
- [Without open-in-view, the outer flush overwrites an inner booking of its `beforeCompletion` hook](bugs/completion-hook-booking-is-overwritten.md)
- [A `REQUIRES_NEW` transaction in a `beforeCompletion` hook makes the outer booking commit without its entity change](bugs/completion-hook-drops-outer-change.md)
- [Concurrent jobs removed each other's staging directories](bugs/concurrent-plans-remove-staging-directory.md)
- [Conditional rollbacks fill a nearly full only mirror, and the store stops](bugs/conditional-rollbacks-fill-the-mirror.md)
- [The Spring context's close never ends if a bean removes its recovery helper](bugs/context-close-hangs-removing-recovery-helper.md)
- [A converted node with two mirrors kept a write quorum of three of three while one address of `--peer` had not joined](bugs/conversion-keeps-unanimous-quorum.md)
- [After two replacements, a restarted coordinator cannot reach a healthy group](bugs/coordinator-ignores-pin-after-two-replacements.md)
- [A copy of a running coordinator's decision log is refused as corrupt, without a remedy](bugs/copied-decision-log-is-called-corrupt.md)
- [A copy of a member's directory deposed the live leader](bugs/copied-directories-depose-leader.md)
- [A leftover process with a member's ID wins an election beside the leader](bugs/copied-directory-wins-election.md)
- [A running node counted a copy of one mirror as the other](bugs/copied-mirror-blocks-restart.md)
- [A copied version lets an outer flush undo another thread's booking](bugs/copied-version-hides-concurrent-booking.md)
- [A side copy commits a one-sync booking that production rolls back after the archive's end](bugs/copy-commits-undecided-booking.md)
- [A coordinator on a copy of a decision log releases a commit that it never saw](bugs/copy-releases-after-stale-scan.md)
- [A `cp -al` copy changed the original if `log/` or `index/` was a link](bugs/copy-shares-linked-directory.md)
- [Keys that were crafted to collide slowed the memtable and the lock table](bugs/crafted-keys-slow-the-memtable.md)
- [After a crash during a renaming vote, the repeated `Prepare` denies a vote that has survived](bugs/crash-splits-rename.md)
- [A CSV header without its closing quote swallows all rows if the next quote is in the last row](bugs/csv-header-swallows-all-rows.md)
- [A CSV header that lacks a closing quote swallows the following rows](bugs/csv-header-swallows-rows.md)
- [A CSV import still joins rows if the value precedes the key, or with `--format csv`](bugs/csv-import-joins-rows-before-key.md)
- [A CSV import joins rows silently if a later quote closes a missing one](bugs/csv-import-joins-rows.md)
- [A CSV import stores `NULL` of a `bytea` column as an empty value](bugs/csv-stores-null-bytea.md)
- [A CSV import skips a first file with another delimiter if its header lacks a quote](bugs/csv-title-hides-misquoted-header.md)
- [A CSV title without its closing quote hides the rows before a repeated header](bugs/csv-title-hides-rows.md)
- [`status --restored-cut` passes beside an ignored restore if nodes of 0.3.0 have committed in one phase](bugs/cut-check-passes-after-one-phase-commit.md)
- [`status --restored-cut` passes beside an ignored second restore of a cut if the restored member runs 0.3.0](bugs/cut-check-passes-beside-old-restored-member.md)
- [The check of a fleet restore passes a store that was restored from the same cut earlier and has served since](bugs/cut-check-passes-second-restore.md)
- [A store that once had an accepted loss passes the check of every later fleet restore](bugs/cut-check-skips-store-with-earlier-loss.md)
- [An archiver that alone cannot reach one store copies nothing for up to 80 s after the other archiver dies](bugs/cut-off-archiver-takes-over-late.md)
- [A new leader could not repair a segment that its followers had already cleaned](bugs/damage-in-segment-that-others-cleaned.md)
- [The leader of two voters hands over to a follower that lacks the damaged segment too, and the store stops](bugs/damage-transfer-stops-two-voters.md)
- [One damaged bit in the leader's checkpoint deleted the index of both followers](bugs/damaged-checkpoint-deletes-every-index.md)
- [One damaged header on a follower stopped the whole group once that follower was elected](bugs/damaged-header-blocks-new-leader.md)
- [One damaged byte in a segment's first header makes a feed report the whole segment as expired](bugs/damaged-header-reported-as-expired.md)
- [A group never serves again if a rebuild finds a held counter damaged on every copy](bugs/damaged-held-counter-stops-group.md)
- [One damaged byte in a heuristic decision stops a whole group for good at its next election](bugs/damaged-heuristic-value-stops-group.md)
- [A newer disk with a damaged `identity` file loses its tail without a check or a trace](bugs/damaged-identity-discards-tail.md)
- [After a power loss, damage to the decision log's last batch splits a booking](bugs/damaged-last-batch-splits-booking.md)
- [One flipped bit on a group's leader fails every base until the next scrub, although two copies are intact](bugs/damaged-leader-copy-blocks-bases.md)
- [Damage at the end of the Java decision log silently drops its decisions](bugs/damaged-log-tail-drops-decisions.md)
- [A group elected no leader if a value that a start reads was damaged on two of three voters](bugs/damaged-majority-elects-no-leader.md)
- [One damaged bit in a backup's `log/replica` makes `restore` copy nothing](bugs/damaged-role-file-blocks-restore.md)
- [A value that is damaged on every copy blocks backups](bugs/damaged-value-on-every-copy-blocks-backups.md)
- [A segment with a damaged live value keeps every later tombstone](bugs/damaged-value-pins-tombstones.md)
- [The starter accepts a plain DataSource that is a router's default, behind a skipped router, or shadowed](bugs/data-source-check-misses-default-target.md)
- [The starter accepts a plain DataSource in a parent context or behind a router](bugs/data-source-check-misses-sources.md)
- [In an interposed synchronization under Narayana, DBCP commits a repeated statement alone](bugs/dbcp-in-interposed-synchronization-commits-alone.md)
- [With a TransactionSynchronizationRegistry, DBCP commits a statement of a rollback-only transaction](bugs/dbcp-registry-commits-after-refusal.md)
- [In a rollback-only transaction, DBCP hands out a connection in auto-commit mode and leaks it](bugs/dbcp-rollback-only-commits-database-half.md)
- [After a timeout under Narayana, DBCP hands out a connection in auto-commit mode and leaks it](bugs/dbcp-timeout-commits-database-half.md)
- [Rows that an in-doubt branch replaced after a rebuild counted as live for ever](bugs/dead-data-counted-live-after-rebuild.md)
- [One flipped bit in a dead value made a backup unrestorable, and no run noticed it](bugs/dead-value-blocks-restore.md)
- [A burst of decisions closed the connection](bugs/decision-burst-closes-connection.md)
- [Repeated decisions that waited for an index repair blocked their whole stream](bugs/decisions-stall-behind-repair.md)
- [Exports, salvaged rows and archives are readable by every user below a default ACL](bugs/default-acl-exposes-exports-and-archives.md)
- [The starter's manager ignores spring.transaction.default-timeout](bugs/default-timeout-is-ignored.md)
- [The deletion of an entity with an outdated collection, association, embeddable or converted value is refused](bugs/delete-of-outdated-entity-is-refused.md)
- [Deleted claims of XIDs count as live until their segment is cleaned](bugs/deleted-claims-count-as-live.md)
- [Deletes fill the smaller volume of the only mirror, and the store stops](bugs/deletes-fill-the-mirror.md)
- [Deletes could be refused for good after the only follower's volume was filled](bugs/deletes-refused-after-follower-filled.md)
- [One certificate's refusals keep other subjects out of the node's log](bugs/denials-suppress-the-audit-log.md)
- [With Derby, a statement after the transaction's timeout commits alone](bugs/derby-timeout-commits-statement-alone.md)
- [Starting a detached copy of a node stopped the original](bugs/detached-copy-stops-original.md)
- [An S3 directory marker is taken for a round](bugs/directory-marker-counts-as-round.md)
- [A diskless JVM accepted a sole voter beside a demoted member, and sold a slot twice on its old disk](bugs/diskless-jvm-accepts-sole-voter.md)
- [With TLS, a Python client that is 280 ms away never connects to a group, nor does a Rust client at 360 ms](bugs/distant-client-never-reaches-group.md)
- [With TLS, a member that is 250 ms away never connects](bugs/distant-learner-never-connects.md)
- [On a full volume, `drop-mirror` fails although the reserve is unused](bugs/drop-mirror-ignores-reserve.md)
- [`drop-mirror` on a `cp -al` copy dropped the original's mirror, if `log/` was a link](bugs/drop-mirror-on-linked-copy-detaches-original.md)
- [A store served without rows that a dropped mirror still had](bugs/dropped-mirror-has-later-records.md)
- [A node started alone on the word of a mirror that it was dropping](bugs/dropping-witness-hides-promotion.md)
- [The dry run of a delete holds locks beyond every branch timeout](bugs/dry-run-ignores-branch-timeout.md)
- [`dump --key` omitted a rollback, so a rolled-back value looked like the latest one](bugs/dump-key-omits-decision.md)
- [If `log/manifest` is damaged, no tool shows the writes of the branches that `salvage` lists as in doubt](bugs/dump-refuses-salvaged-store.md)
- [`dump` printed no later commit once an old segment was unreadable or missing](bugs/dump-stops-at-unreadable-segment.md)
- [After a failover, a former leader keeps cleaned segments twice, and evicts both files of others](bugs/duplicate-files-displace-history.md)
- [`DUPLICATE_XID` reports an expired commit as rolled back, without `has_unproven_rollback`](bugs/duplicate-start-reports-unproven-rollback.md)
- [`admit-member` exits with 0 just after a start, but the admission ends and no leader is elected](bugs/early-forced-admission-ends.md)
- [A node accepts a renewed Ed25519 certificate, with which no Java or Python client can connect](bugs/ed25519-renewal-locks-out-clients.md)
- [An elected membership let a new member join while the removed one could still win](bugs/elected-version-lets-new-member-join.md)
- [Any context that ends with " ..." makes a fleet restore ask for a decision](bugs/ellipsis-context-blocks-restore.md)
- [One `save` in an `afterCommit` hook is refused if `@PreUpdate` changes an embeddable of the entity](bugs/embedded-timestamp-refuses-save-in-hook.md)
- [A voter that is emptied during another's removal never rejoins](bugs/emptied-voter-blocks-removal.md)
- [A JVM that restarts on an empty directory logs nothing about its predecessor's branches](bugs/empty-directory-hides-predecessors-branches.md)
- [A group needs the operator after one lost disk and one restart](bugs/empty-member-blocks-election.md)
- [A feed on a member with an empty disk ends with an undocumented error](bugs/empty-member-ends-feed-with-not-leader.md)
- [An empty mirror exited if its first snapshot lacked inodes](bugs/empty-mirror-exits-without-inodes.md)
- [The import of an empty named store makes Narayana roll back a database's half of a booking](bugs/empty-named-store-claims-all-processes.md)
- [`status --restored-cut ""` passes for a fleet that was never restored](bugs/empty-restored-cut-passes.md)
- [A router without targets disables the checks of its factory](bugs/empty-router-disables-jpa-guards.md)
- [A store that was empty at the fleet check makes the next backup's restore ask for decisions](bugs/empty-store-vote-blocks-restore.md)
- [After an SQL `COMMIT`, a booking gets `RollbackException`, and a retry repeats its committed statements](bugs/ended-branch-reported-as-rollback.md)
- [With equal labels on two stores, one application has a resolver roll back another's unused XIDs](bugs/equal-labels-roll-back-claimed-xids.md)
- [A forged vote counts if two stores use one name for different applications](bugs/equal-names-on-two-stores-split-booking.md)
- [Equal names or write lists join two applications where no rule has both subjects](bugs/equal-names-without-a-common-subject.md)
- [Two clients with one store ID receive each other's writes and commits](bugs/equal-store-ids-redirect-writes.md)
- [An application evicts another's claim, and then splits its committed booking](bugs/evicted-claim-splits-booking.md)
- [The exemptions for a failed transaction's change let a manual retry commit without it](bugs/excused-change-splits-manual-retry.md)
- [Recovery rolls back a restored vote of 0.1.0 whose sibling's commit has expired](bugs/expired-0.1.0-commit-is-rolled-back.md)
- [A feed reports `HISTORY_EXPIRED` without asking a learner in its endpoint](bugs/expired-feed-skips-learner.md)
- [An expired outcome decides a later transaction with the same XID](bugs/expired-outcome-decides-reused-xid.md)
- [On a group, a feed from an expired position that lists a stalled branch waits for ever, without an error](bugs/expired-position-loops-forever.md)
- [A branch is rolled back although its sibling on the same store had committed](bugs/expired-sibling-on-same-store.md)
- [`export` exits with 6 once the members in its endpoint are replaced](bugs/export-misses-new-members.md)
- [`export --last-committed` keeps resuming a snapshot that refuses a key, also after that branch is decided](bugs/export-resumes-refused-snapshot.md)
- [An operator's fleet export never completes while two-phase bookings span two applications](bugs/export-starves-across-applications.md)
- [`xalog export` never starts while bookings that take over 200 ms keep arriving, however quickly they are decided](bugs/export-starves-under-load.md)
- [The runbook's export cannot finish after a bad sector](bugs/export-stops-at-damaged-sector.md)
- [Under access rules, an operator's export waits for a half-committed transaction](bugs/export-waits-for-two-phase-branch.md)
- [After a lost log, a repeated import of a JDBC store rolls back a database's half of a booking](bugs/external-store-claims-processes-of-lost-log.md)
- [A booking loses its Hibernate entities if the context closes without an event](bugs/factory-check-misses-context-close.md)
- [Conditional deletes of absent rows use up the reserve](bugs/failed-absent-deletes-consume-the-reserve.md)
- [A failed `backup` makes a backup of 0.2.0 unreadable for 0.2.0](bugs/failed-backup-upgrades-old-backup.md)
- [After a fallback booking, `save` writes the failed booking's value over it](bugs/failed-booking-is-saved-after-fallback.md)
- [One sold-out order makes the starter refuse every later booking of the request](bugs/failed-booking-refuses-later-bookings.md)
- [A failed change to an earlier entity can refuse another kind of booking in the same request](bugs/failed-change-refuses-other-kind-of-booking.md)
- [Failed conditional deletes of existing rows use up the reserve](bugs/failed-deletes-of-existing-rows-consume-the-reserve.md)
- [A stalled candidate could block elections for 96 s](bugs/failed-elections-extend-vote-timeout.md)
- [A few failed exports refuse every application's snapshots for an hour, and no command releases them](bugs/failed-exports-block-snapshots.md)
- [A booking drops its change to an entity that a failed transaction has loaded lazily](bugs/failed-lazy-load-drops-later-change.md)
- [After a failed `plan-restore`, the runbook's `restore` uses an earlier plan](bugs/failed-plan-leaves-earlier-plan.md)
- [A failed sync of a repaired batch was ignored, and the page cache hid the damage](bugs/failed-repair-sync-is-ignored.md)
- [After a `resolve --coordinator-id` that is refused for its arguments, the next `resolve` invents a coordinator](bugs/failed-resolve-leaves-ownerless-log.md)
- [A node retried a failed sync of `log/replica`, and kept serving](bugs/failed-sync-of-replica-file-is-retried.md)
- [A failed sync of the property `replicated` did not end the node](bugs/failed-sync-of-replicated-mark-is-ignored.md)
- [After two changes of leader, a fresh outcome expires at once](bugs/failover-expires-fresh-outcome.md)
- [After a failover, a group marks itself stale for a sibling that it has listed as abandoned](bugs/failover-forgets-refused-sibling.md)
- [A failover just after the check of a repeated restore stops fleet backups](bugs/failover-keeps-outdated-restore-record.md)
- [A waiting `finalize-upgrade` succeeds beside a running archiver of 0.3.0 after a change of leader](bugs/failover-lets-finalize-pass-old-archiver.md)
- [A failover lost the mark of a stale store](bugs/failover-loses-stale-mark.md)
- [After a sold-out booking and its fallback, the controller's `save` overwrites the booking's committed row](bugs/fallback-lets-save-undo-booking.md)
- [A fast clock during a correct fleet restore stops later fleet backups](bugs/fast-clock-at-restore-blocks-backups.md)
- [Every store's change feed accepts the position of another, empty store](bugs/feed-accepts-position-of-empty-store.md)
- [A feed reports `HISTORY_EXPIRED` while the member that has the history is down](bugs/feed-expired-while-member-is-down.md)
- [A running feed does not learn of replaced members](bugs/feed-forgets-new-members.md)
- [A feed on two learners does not start while one of them is down](bugs/feed-needs-both-learners.md)
- [A change feed never gets past a commit whose transfer takes over 8 s](bugs/feed-never-passes-large-commit.md)
- [A position with branches in doubt could exceed a feed's limits](bugs/feed-position-exceeds-limits.md)
- [A change feed delivers the commits of another store that has taken one of its addresses](bugs/feed-reads-another-store.md)
- [A retry refuses the transaction of an asynchronous rollback listener](bugs/fence-drops-rollback-listener.md)
- [A retried booking makes the tasks of other requests lose their transactions](bugs/fence-refuses-tasks-of-other-requests.md)
- [A fenced session's waiting request keeps its locks](bugs/fenced-request-keeps-locks.md)
- [The elements that an inner `save` fetches are not tracked, and lose a booking's change](bugs/fetched-lines-undo-booking.md)
- [A file transfer copies a damaged index table to the followers](bugs/file-transfer-copies-damaged-table.md)
- [A store stopped after its only follower's volume was filled once during cleaning](bugs/filled-mirror-cannot-take-cleaner-output.md)
- [The documented upgrade order stops the archive](bugs/finalized-store-stops-old-archiver.md)
- [A `restore` or `export` that is killed at its end refuses its repetition](bugs/finished-command-refuses-repetition.md)
- [A coordinator that opens beside a hung node keeps locks on healthy nodes for 6 s under `run_with_retries`](bugs/first-handshake-keeps-locks.md)
- [A restore of the first time after an archiver's outage presumes the abort of an old vote](bugs/first-round-after-outage-presumes-abort.md)
- [A fleet backup takes an expired commit for a missing branch after an upgrade with a slow clock](bugs/fleet-backup-trusts-slow-upgrade-clock.md)
- [The fleet check accepts a store that was added after the cut](bugs/fleet-check-accepts-added-store.md)
- [The fleet check exits with 0 although no restore has taken effect, if each group's other members keep their directories](bugs/fleet-check-passes-ignored-restore.md)
- [The fleet check passes a split fleet if a restored group is listed by a follower's address](bugs/fleet-check-passes-with-follower-address.md)
- [The fleet check writes to an unused store, and then refuses it](bugs/fleet-check-refuses-empty-store.md)
- [Commands with `--endpoints` ignore `--store-id`](bugs/fleet-commands-ignore-store-id.md)
- [A fleet restore hangs or fails on a volume that has room for the backup](bugs/fleet-restore-fills-its-volume.md)
- [Stores restored from different cuts served together, and nothing reported the split](bugs/fleet-restore-mixes-cuts.md)
- [A store of a restored fleet caught up from its surviving mirror, and left the cut](bugs/fleet-restore-rolls-forward-from-mirror.md)
- [A fleet's snapshot can expire after only three quarters of its timeout without a read](bugs/fleet-snapshot-expires-early.md)
- [An entity listener's statement on a hidden `DataSource` commits alone, and the booking succeeds](bugs/flush-listener-commits-alone.md)
- [A follower can use no reserve, so a group hangs and a full member cannot vote](bugs/follower-cannot-use-its-reserve.md)
- [A follower exited when the cleaner removed a segment whose file it had already lost](bugs/follower-exits-at-missing-dead-file.md)
- [A follower answers a position of a discarded timeline with a retryable error](bugs/follower-hides-diverged-feed.md)
- [On a stream, a follower ignores `expected_store_id`](bugs/follower-ignores-expected-store-id-on-stream.md)
- [The accounting of a follower's space omitted its tables' inodes and a separate index volume](bugs/follower-space-accounting-has-gaps.md)
- [A follower's SIGTERM during a short stall of the other follower's disk stops the store until that follower returns](bugs/follower-stop-demotes-stalled-voter.md)
- [An upgraded follower votes for a copy of a member of 0.3.0, and two leaders acknowledge commits](bugs/follower-votes-for-copy-of-old-member.md)
- [Atomikos's forced shutdown throws `ConcurrentModificationException` under load](bugs/forced-atomikos-shutdown-throws.md)
- [A forced removal during a membership change lost a record, and was then refused](bugs/forced-removal-during-change.md)
- [A forced removal does not force if the other voter has only just gone silent](bugs/forced-removal-just-after-failure-does-not-force.md)
- [A forced removal is refused beside a leader without a quorum](bugs/forced-removal-refused-beside-leader.md)
- [Any application can forget an operator's decision of another's XID outside a series](bugs/foreign-forget-removes-heuristic-decision.md)
- [A follower of another group sends clients to the wrong store](bugs/foreign-leader-hint.md)
- [Another application's vote makes recovery release a commit whose sibling is in doubt](bugs/foreign-participants-release-commit.md)
- [One application's releases expire the ordered IDs of all others](bugs/foreign-releases-expire-ordered-ids.md)
- [Another application's rollback proves the rollback of a JTA branch](bugs/foreign-rollback-decides-jta-branch.md)
- [Another application's commit makes a snapshot show an undecided write](bugs/foreign-sibling-exposes-undecided-write.md)
- [Another application's commit makes a fleet snapshot show half of a booking](bugs/foreign-sibling-splits-snapshot.md)
- [The outcome of an XID outside a series has no owner](bugs/foreign-xids-outside-a-series.md)
- [`Forget` and some operator calls are not logged](bugs/forget-needs-no-role.md)
- [Recovery takes a forgotten heuristic decision for the coordinator's](bugs/forgotten-heuristic-decides-unmarked-transaction.md)
- [After `os.fork`, the parent's idle Python client never reconnects, and misses its store's move](bugs/fork-ends-background-reconnection.md)
- [A forked Python child that leaves a `with snapshot:` block releases its parent's snapshot](bugs/forked-child-releases-snapshot.md)
- [After an application is split, the other part can make a resolver roll back its claimed XIDs](bugs/former-application-rolls-back-claimed-xids.md)
- [Former claimants make a snapshot's messages exceed 32 MiB](bugs/former-claimants-overflow-snapshot.md)
- [A slow feed consumer fails at a disconnection although it is receiving a commit](bugs/fragments-do-not-restart-feed-timeout.md)
- [Fragments make a Python feed four times slower beside CPU-bound threads](bugs/fragments-slow-python-catch-up.md)
- [After one response timeout, a Python feed catches up four times more slowly beside busy threads](bugs/fragments-stay-enabled-in-python.md)
- [A PostgreSQL primary that freezes before its failover stops Narayana's recovery for good](bugs/frozen-postgresql-login-stops-recovery.md)
- [A full archive that fills again waits for bases that have already expired](bugs/full-archive-forgets-idle-time.md)
- [An archive whose volume is full is never pruned again, even after a restart with a shorter --retention](bugs/full-archive-is-never-pruned.md)
- [A full archive is never pruned if the archiver restarts and a store returns on a new timeline](bugs/full-archive-is-not-pruned-after-accepted-loss.md)
- [On a nearly full volume, an interrupted backup left the previous one without its index](bugs/full-backup-volume-deletes-previous-index.md)
- [A follower that has spent its reserve is elected, and the group refuses every delete](bugs/full-follower-is-elected.md)
- [A healthy group on equal volumes stops after deletes that large branches follow](bugs/full-follower-stops-group.md)
- [A full leader of five stayed while one voter was silent or full](bugs/full-leader-stays-beside-silent-voter.md)
- [A full leader waits longer for each unrelated shortage](bugs/full-leader-timeout-never-resets.md)
- [A mirror that was dropped while its volume was full could be promoted](bugs/full-mirror-is-not-told-of-drop.md)
- [A full node keeps branches in doubt on healthy nodes](bugs/full-node-blocks-resolution.md)
- [An archiver that restarts beside a full staging volume exits](bugs/full-staging-stops-restarted-archiver.md)
- [A node whose volume stays full answers `OVERLOADED`](bugs/full-volume-answers-overloaded.md)
- [A release of a gap discards an outcome whose ID is a prefix of the gap's end](bugs/gap-release-discards-outcome.md)
- [`add-member` grew a node that its new members could not connect to, and the group then stopped at a restart](bugs/grown-group-stops-at-restart.md)
- [A booking that catches H2's deadlock error commits without its earlier rows](bugs/h2-caught-deadlock-splits-booking.md)
- [The leader's restart with SIGTERM stopped the store if one follower's disk had stalled](bugs/handover-beside-stalled-voter-stops-store.md)
- [A handover or an election chose a full voter](bugs/handover-chooses-full-voter.md)
- [A handover chose a voter whose index had not arrived](bugs/handover-chooses-voter-without-index.md)
- [A change of leader makes `xalog backup` report a damaged store](bugs/handover-makes-backup-report-corruption.md)
- [A node with a hard-linked head segment stops if no file descriptor is free for a moment](bugs/hard-linked-head-exits-without-descriptors.md)
- [A healthy follower discards its copy under load, and one failure then stops the group](bugs/healthy-follower-discards-its-copy.md)
- [A brief heap exhaustion blocks the decision log's callers](bugs/heap-exhaustion-blocks-decision-log.md)
- [On a full volume, heuristic decisions use up the reserve, and then no decision is answered, even after a restart](bugs/heuristic-decisions-exhaust-reserve.md)
- [After an operator has decided a foreign vote, recovery applies that to the coordinator's branch](bugs/heuristic-foreign-vote-splits-booking.md)
- [One key that is read and often updated makes `run_with_retries` refuse 30% of the bookings on another, idle store](bugs/hot-key-throttles-other-keys.md)
- [A client that sends nothing while all of its store's addresses are replaced twice never finds the store](bugs/idle-client-misses-two-moves.md)
- [An archiver takes an idle clone of a disk for its store](bugs/idle-clone-is-archived.md)
- [An idle leader's SIGTERM demotes a slow but working voter, and the store stops although `--safe-to-stop` succeeded](bugs/idle-leader-stop-demotes-slow-voter.md)
- [A store that loses only markers breaks later restores](bugs/idle-revert-breaks-later-restores.md)
- [After a zone fails, an idle surviving JVM can take 29 s to free the locks, beyond both documented bounds](bugs/idle-survivor-is-late.md)
- [A booking drops its change to a child that a failed transaction has loaded into an `@Immutable` entity](bugs/immutable-parent-hides-lazy-load.md)
- [After a backward step of its clock, a resumed import writes its rows again](bugs/import-clock-step-rewrites-rows.md)
- [Import stored a wrong key from concatenated CSV files](bugs/import-concatenated-csv.md)
- [CSV import stored decimal and large numbers, `NULL` and a total row without a word](bugs/import-csv-number-unchecked.md)
- [An import deletes every file named `.xalog-import-*` in its directory, including progress files](bugs/import-deletes-progress-file.md)
- [`import` silently drops a CSV row whose key and value are whitespace](bugs/import-drops-whitespace-rows.md)
- [`xalog import` exits with 6, "nothing was sent", after it has written rows](bugs/import-exits-with-6-after-writing.md)
- [A superseded import recreated its progress file, and every later import failed](bugs/import-fenced-run-blocks-file.md)
- [A client takes an expired commit on a node of 0.2.0 for a rollback](bugs/import-into-0.2.0-overwrites-updates.md)
- [The upgrade rolls back a logged commit whose record is damaged or deleted](bugs/import-omits-damaged-record.md)
- [An import succeeded although a restore had lost the rows of one connection](bugs/import-resumes-past-lost-rows.md)
- [Import dropped rows and altered values when text followed a closing quote](bugs/import-stray-quote.md)
- [An import that is suspended during its check overwrites later updates](bugs/import-suspended-during-check-overwrites-updates.md)
- [With JPA, an imported transaction that calls `getSession` rolls back at its prepare](bugs/imported-transaction-cannot-prepare.md)
- [Under open-in-view, an imported transaction that calls `getSession` on the request's thread rolls back at its prepare](bugs/imported-transaction-fails-on-request-thread.md)
- [The 17th waiting increment is refused at once](bugs/increments-ignore-lock-timeout.md)
- [With `autoCommit(false)` and an `initialSql` in the Agroal pool, recovery decides no PostgreSQL branch](bugs/initial-sql-blocks-recovery.md)
- [Inside a `UserTransaction`, an inner booking commits the entity change of an earlier one that has failed](bugs/inner-booking-commits-failed-change.md)
- [Each `REQUIRES_NEW` booking copies all suspended entities, so a batch job times out](bugs/inner-bookings-copy-all-entities.md)
- [A booking that `UserTransaction` began is refused after an inner transaction has failed without any JPA call](bugs/inner-failure-refuses-outer-booking.md)
- [Inside a `UserTransaction`, an inner flush commits the new entity of an outer booking that rolls back](bugs/inner-flush-commits-outer-insert.md)
- [A `REQUIRES_NEW` booking that merges an entity with a new element inserts that element twice](bugs/inner-merge-inserts-child-twice.md)
- [An inner merge inserts a new element of a lazy collection twice](bugs/inner-merge-inserts-lazy-child-twice.md)
- [An inner merge inserts the replacement of a set element twice](bugs/inner-merge-repeats-replaced-element.md)
- [Without xalog, an inner `save` of a suspended entity undoes that transaction's change to its own copy](bugs/inner-merge-undoes-own-change.md)
- [An inner booking that removes a child and merges its owner fails the outer transaction](bugs/inner-removal-fails-outer-commit.md)
- [An inner transaction is refused for a saved child of its own copy, or for a change by `@PostLoad`](bugs/inner-save-beside-saved-child-is-refused.md)
- [A booking drops its change to an associated entity of the copy that an earlier inner `save` returned](bugs/inner-save-drops-association-change.md)
- [A loop of inner transactions that `save` one entity of the request takes quadratic time](bugs/inner-save-loop-is-quadratic.md)
- [The result of an inner `save` cannot read its cascading lazy collection](bugs/inner-save-result-lacks-collection.md)
- [A booking drops its change to the entity that an earlier inner `save` returned](bugs/inner-save-returns-detached-copy.md)
- [A `save` in a second inner transaction undoes an inner booking's update](bugs/inner-save-undoes-inner-booking.md)
- [Without xalog, an inner transaction in a hook or a read-only one drops an unsaved child of the controller's entity](bugs/inner-transaction-drops-cascaded-child.md)
- [Without xalog, an inner transaction drops its change to the controller's entity inside a read-only one or a hook](bugs/inner-transaction-drops-controller-change.md)
- [An inner booking's update counts as saving the outer booking's change to an earlier entity](bugs/inner-update-hides-outer-change.md)
- [`restore` copies nothing from a backup that lacks a segment before its intact checkpoint](bugs/intact-checkpoint-prevents-prefix-restore.md)
- [An interrupt rolls back a commit on healthy nodes if the transaction has deferred writes](bugs/interrupt-rolls-back-commit.md)
- [An interrupt rolls back the one-phase commit of one store's resource](bugs/interrupt-rolls-back-one-phase-commit.md)
- [After a power loss, an interrupted `add-mirror` can need an empty directory](bugs/interrupted-add-mirror-cannot-be-repeated.md)
- [A signal handler's exception inside Python's `Client.create_snapshot` can still leak the snapshot](bugs/interrupted-create-snapshot-still-leaks.md)
- [After an interrupted fleet restore, `serve` advised `accept-data-loss`, which skipped the cut's decisions](bugs/interrupted-fleet-restore-skips-decisions.md)
- [In Python, a `KeyboardInterrupt` at the start of a name lookup can surface as `RuntimeError`, or hang a first `subscribe`](bugs/interrupted-lookup-raises-runtime-error.md)
- [An interrupted `plan-restore` destroys the earlier plan](bugs/interrupted-plan-destroys-earlier-plan.md)
- [A signal handler's exception during a Python snapshot creation can leak the snapshot](bugs/interrupted-snapshot-creation-leaks.md)
- [A signal handler's exception during a subscription's start hangs the Python process](bugs/interrupted-subscription-hangs-python.md)
- [The Java client accepts a node's certificate by its common name](bugs/java-accepts-common-name.md)
- [The Java and Python clients silently drop some authorities of a CA file](bugs/java-and-python-drop-authorities.md)
- [A Java transaction commits without a write that threw an `Error`](bugs/java-caught-error-commits-partial-work.md)
- [The Java client's error for an Ed25519 key advises a conversion that cannot help](bugs/java-ed25519-key-error-misleads.md)
- [An OutOfMemoryError on the decision log's thread blocks commits for ever](bugs/java-error-blocks-decision-log.md)
- [The Java client creates its decision log's directory with the umask's mode](bugs/java-log-directory-follows-umask.md)
- [The Java client never reaches a node's second IP address while the first is silent](bugs/java-never-tries-second-address.md)
- [Java accepts a write after a sibling's read-only vote if both have the same XID](bugs/java-permits-skew-under-equal-xids.md)
- [Java refuses XIDs that a read-only transaction has used on other stores](bugs/java-refuses-reused-xids.md)
- [A restarted JVM reports a deposed leader as a stale store](bugs/java-restart-refuses-deposed-leader.md)
- [After its first connection to a group, a Java client never reaches a name's third address while two are silent](bugs/java-search-never-tries-third-address.md)
- [A second open of the Java decision log in one JVM leaks a descriptor of its lock file](bugs/java-second-open-leaks-lock-descriptor.md)
- [An authority whose PEM section does not start a line is silently ignored](bugs/joined-ca-file-drops-an-authority.md)
- [A JSON `String` property rolls the outer transaction back after each `REQUIRES_NEW` booking](bugs/json-text-fails-row-check.md)
- [-Dxalog.acceptDataLoss passes an old disk that has accepted no loss](bugs/jta-flag-accepts-unaccepted-old-disk.md)
- [Inside a transaction that `UserTransaction` began, a `REQUIRES_NEW` booking commits on xalog without its entity change](bugs/jta-outer-transaction-hides-suspension.md)
- [The starter does not track entities that the rollback of a plain JTA transaction detaches](bugs/jta-rollback-detaches-untracked-entities.md)
- [Two bookings in one transaction that `UserTransaction` began change their entity only once](bugs/jta-scopes-overwrite-each-other.md)
- [In a transaction that JTA began, a scope without `getSession` loses its entity change](bugs/jta-scopes-without-session-overwrite.md)
- [A transaction that `UserTransaction` begins may merge an outdated entity](bugs/jta-transaction-skips-merge-check.md)
- [A disk image from just before a vote rolls back a reported one-sync commit](bugs/k1-old-disk-rolls-back-one-sync-commit.md)
- [A node with an old disk served although a mirror had lost its copy](bugs/k10-two-copies-lose-a-record.md)
- [A member that is restored from a memory snapshot stays admitted](bugs/k11-memory-snapshot-keeps-admission.md)
- [A commit made a counter unreadable for good, although the log had its value](bugs/k12-damaged-counter-loses-increments.md)
- [Recovery splits a transaction when a decision log is copied, or rolled back together with a disk](bugs/k13-copies-of-a-decision-log.md)
- [`xalog rollback` of one branch splits a one-sync transaction](bugs/k14-resolver-commits-after-operator-rollback.md)
- [An expired commit is reported as rolled back](bugs/k15-expired-commit-reported-rolled-back.md)
- [xaAssumeRecoveryComplete loses a database's half of a booking](bugs/k17-assume-recovery-complete.md)
- [A DataSource beside the application's own manager commits a rolled-back booking](bugs/k17-unenlisted-data-source.md)
- [With asyncPrepare, a booking commits although one node never voted](bugs/k18-async-prepare-splits-booking.md)
- [Recovery rolls back a committed branch on a restored store, because its sibling is released](bugs/k19-resolve-rolls-back-released-commit.md)
- [Restoring one store splits the transactions that committed on it after its backup](bugs/k19-restoring-one-store-splits-transactions.md)
- [Without mirrors, a damaged last batch can be cut off as a torn tail](bugs/k2-damaged-last-batch-is-cut.md)
- [`xalog transaction` and a fleet restore give decisions that are not proven](bugs/k20-unproven-decisions.md)
- [A node starts on some file systems that can lose acknowledged commits](bugs/k21-unsafe-file-system-only-warns.md)
- [The cleaner gave a damaged value a valid batch checksum, and a backup then replaced its intact copy](bugs/k23-damaged-value-replaces-good-backup.md)
- [A resumed import wrote rows again, over about 40,000 acknowledged updates](bugs/k24-resumed-import-overwrites-updates.md)
- [An index repair does not finish on a full volume](bugs/k27-index-repair-needs-free-space.md)
- [Single decisions can take the checkpoint's space when the cleaner is slow](bugs/k29-decisions-take-checkpoint-space.md)
- [The Python client goes on with an old disk](bugs/k3-python-client-uses-old-disk.md)
- [A restarted JVM accepts an old or empty disk](bugs/k3-restarted-jvm-uses-old-disk.md)
- [A group needed the operator after a restart during a replacement](bugs/k33-restart-during-replacement.md)
- [A mirrored store stays down while its only mirror's volume is full](bugs/k34-full-mirror-stops-store.md)
- [A store whose only mirror has a damaged last batch waits for the operator](bugs/k37-damaged-last-batch-needs-operator.md)
- [A lost or old decision log rolls back a commit that was reported as pending](bugs/k4-lost-log-rolls-back-pending-commit.md)
- [A restart with a damaged checkpoint read the whole log](bugs/k40-damaged-checkpoint-replays-whole-log.md)
- [The writers of keys that many branches read can starve](bugs/k44-hot-key-writers-starve.md)
- [A node stops if it has no space to copy a hard-linked head segment](bugs/k48-no-space-to-copy-linked-head.md)
- [A delayed promise request overwrote the successor's promise](bugs/k5-delayed-fence.md)
- [A server with an application's certificate receives the log and confirms commits](bugs/k53-application-certificate-confirms.md)
- [A client of a restored copy stops the healthy group](bugs/k57-client-of-copy-stops-original.md)
- [A mirror's image from during its last confirmed batch was not recognized as old](bugs/k6-image-with-torn-batch.md)
- [A duplicate of a first `Execute` starts a new branch after a restart](bugs/k65-duplicate-first-execute.md)
- [Under Atomikos, a refused vote rolls back the other branch of a duplicate XID, or is reported as heuristic](bugs/k65-java-rollback-after-refused-vote.md)
- [Narayana keeps a finished transaction's record for ever](bugs/k66-narayana-keeps-finished-record.md)
- [A damaged node discarded intact, acknowledged batches as an unconfirmed tail](bugs/k7-short-tail-is-discarded.md)
- [A replaced node serves again if its mirror is rolled back to the moment of the replacement](bugs/k8-mirror-rolled-back-to-replacement.md)
- [A mirror that has been unreachable since its drop can be promoted](bugs/k9-dropped-mirror-is-promoted.md)
- [Deferred writes allow write skew beside another resource](bugs/k91-deferred-write-skew.md)
- [A leader whose disk stalls while it allocates a segment is replaced only after 5 s](bugs/k93-stalled-allocation-delays-failover.md)
- [An import that is killed during its takeover lets the superseded run write again](bugs/killed-takeover-leaves-import-unfenced.md)
- [A follower that confirmed nothing still reported `following`](bugs/lagging-follower-reports-following.md)
- [On a lagging member, a feed without a position starts in the past](bugs/lagging-member-feed-starts-in-the-past.md)
- [A `last_committed` scan takes a range lock after 32 absent keys](bugs/last-committed-scan-takes-range-lock.md)
- [The last leader's disk lacks acknowledged commits](bugs/last-leaders-disk-lacks-commits.md)
- [A last resource's one-phase commit evades the fleet check](bugs/last-resource-commit-evades-fleet-check.md)
- [The fleet check accepts an added store that answers only after the restored ones](bugs/late-added-store-passes-fleet-check.md)
- [A member that first answers after `admit-member` can end that admission before any election](bugs/late-claim-ends-forced-admission.md)
- [A late duplicate hides a commit from a plan](bugs/late-duplicate-hides-archived-commit.md)
- [A delayed second export empties the file that the first has finished](bugs/late-export-truncates-finished-file.md)
- [An abandoned restore that first starts after its replacement serves old rows](bugs/late-started-abandoned-restore-serves.md)
- [A late worker thread writes into a reused session's next transaction](bugs/late-worker-writes-into-next-transaction.md)
- [An inner `save` of an entity that the transaction has loaded lazily is refused](bugs/lazy-association-refuses-inner-save.md)
- [A listed `DataSource` is refused if it is injected with `@Lazy`](bugs/lazy-listed-source-is-refused.md)
- [A booking that lazily loads a suspended entity loses one of two changes to its row](bugs/lazy-load-in-hook-loses-one-of-two-changes.md)
- [One merge in an `afterCommit` booking inserts an element twice if that booking lazily loads the collection](bugs/lazy-load-makes-one-merge-insert-twice.md)
- [An entity that an inner booking loads lazily gets no outdated mark, and the next booking undoes the inner one](bugs/lazy-read-hides-inner-booking.md)
- [A process aborted if it first needed a replication runtime without a free file descriptor](bugs/lazy-runtime-aborts-without-descriptors.md)
- [A change of leader in any store after the cut leaves a backup's transactions across applications undecided](bugs/leader-change-leaves-backup-undecided.md)
- [One crash of the leader during a replacement stops the group](bugs/leader-crash-during-replacement-blocks-election.md)
- [A leader exited if it stepped down without a free file descriptor](bugs/leader-exits-at-step-down-without-descriptors.md)
- [A group's leader leaked 20 waiters a second, and every sync scanned them](bugs/leader-leaks-log-waiters.md)
- [The leader of two voters kept a damaged segment that its follower had cleaned](bugs/leader-of-two-keeps-damaged-segment.md)
- [A leader's SIGTERM during a short stall of a follower's disk stops the store until that leader returns](bugs/leader-stop-during-stall-stops-store.md)
- [A leader whose heartbeats arrived but whose batches did not was never replaced](bugs/leader-without-appends-stays.md)
- [A member that could not open new connections won an election over its open ones, and the store stopped](bugs/leader-without-new-connections-stays.md)
- [A sole voter lost a damaged held counter for good although its learner had it intact](bugs/learner-copy-of-counter-is-ignored.md)
- [A start adopted a dropped mirror's log if `--mirror` listed it](bugs/listed-dropped-mirror-skips-the-wait.md)
- [A transaction listener that needs the DataSource fails the startup](bugs/listener-with-data-source-fails-startup.md)
- [The starter accepts a pool that enlists a connection without XA](bugs/local-pool-passes-enlistment-check.md)
- [Key locks took twice the memory that they were charged](bugs/lock-memory-undercharged.md)
- [A restored copy of the decision log splits a booking that began after the copy](bugs/log-copy-splits-later-booking.md)
- [A second recovery applies another application's commit to the coordinator's branch](bugs/logged-foreign-commit-splits-booking.md)
- [A write with a long `--lock-timeout` reports a final refusal](bugs/long-lock-timeout-exit-status.md)
- [A node identifier of 37 to 64 bytes passes the startup, and every booking fails](bugs/long-node-identifier-fails-every-booking.md)
- [Read errors for 70 s give every store a gap, although no object is damaged](bugs/long-read-error-breaks-chains.md)
- [A lost, old or damaged manager's log rolls back decided branches if its ID file survives](bugs/lost-log-with-id-file.md)
- [A running node exits when its `reserve` file is lost](bugs/lost-reserve-stops-the-node.md)
- [Under Atomikos, a failover of PostgreSQL can still roll back half of a logged commit](bugs/atomikos-timer-outruns-the-hazard.md)
- [An archive in MinIO is never pruned](bugs/s3-archive-is-never-pruned.md)
- [S3 requests that get no response for 5 s stop all rounds for 168 s](bugs/lost-responses-stop-rounds.md)
- [A decision log of which only the manifest is left opens as a new coordinator](bugs/manifest-only-log-opens-as-new.md)
- [The API server rejects the new `group.yaml` for every store that was created with that of 0.3.0](bugs/manifest-update-is-rejected.md)
- [An inline sync wrote the manifest, so a lack of file descriptors blocked a request thread](bugs/manifest-write-blocks-request-thread.md)
- [The manual omits what PostgreSQL needs, and what follows a failed borrow](bugs/manual-omits-postgresql-requirements.md)
- [A JVM that returns never acknowledges an operator's rollback of its undecided branch](bugs/manual-rollback-is-never-acknowledged.md)
- [With MariaDB behind Agroal, a booking that times out can leave a row](bugs/mariadb-statement-commits-after-timeout.md)
- [Members never try a name's second IP address while the first is silent](bugs/member-never-tries-second-address.md)
- [A copy that had lost both state files served alone](bugs/member-without-both-replica-files.md)
- [The loss of `log/replica` made a member a single node, and stopped a mirror](bugs/member-without-replica-file-serves-alone.md)
- [Membership commands act on another store that has one address of the endpoint](bugs/membership-commands-change-another-store.md)
- [If a booking merges the detached entity and changes the managed copy, the next `save` undoes the booking](bugs/merge-in-booking-lets-save-undo-it.md)
- [An inner merge inside a read-only transaction fails the request's next writing transaction](bugs/merged-versioned-entity-fails-outer-commit.md)
- [A catch-up from an old mirror erases an accepted loss, and recovery then splits commits](bugs/mirror-erases-accepted-loss.md)
- [A mirror or follower exited when it lacked a file descriptor for 10 ms](bugs/mirror-exits-without-descriptors.md)
- [A copy whose `index/` is missing receives no batch](bugs/mirror-without-index-directory-never-joins.md)
- [A store stops when the volume of its only mirror has no free inode](bugs/mirror-without-inodes-stops-store.md)
- [A misplaced block in an old sealed segment lost a prepared branch again](bugs/misplaced-block-loses-prepared-branch.md)
- [Intact bytes in the wrong place passed as records and values](bugs/misplaced-block-passes-checksums.md)
- [At a new address, the archiver advises the flag for a move without naming an old disk](bugs/move-advice-accepts-old-disk.md)
- [A dead coordinator's only vote stays in doubt after its subject moves to another application](bugs/moved-subject-leaves-vote-in-doubt.md)
- [A moved subject's vote stays in doubt beside another subject's sibling](bugs/moved-subject-mismatches-its-sibling.md)
- [A suspended import overwrites updates if another run names its progress file with `--progress-file`](bugs/named-progress-file-escapes-marker.md)
- [The import of a named Narayana store skips an empty commit record](bugs/named-store-import-skips-empty-record.md)
- [Under Narayana, a new JVM without a pinned store ID accepts an empty store](bugs/narayana-accepts-empty-store.md)
- [Narayana never repeats a commit that PostgreSQL has answered with `XAER_RMERR`](bugs/narayana-auto-commit-off-blocks-recovery.md)
- [Narayana reverses a logged commit when PostgreSQL answers that its branch is busy](bugs/narayana-busy-database-branch-rolls-back-nodes.md)
- [Narayana's rewrite of a commit record can erase it, and recovery then splits the booking](bugs/narayana-crash-empties-commit-record.md)
- [Narayana's recovery lacks the client's orphan filters until registerClients runs](bugs/narayana-early-recovery-ignores-ranges.md)
- [After a failed rollback in PostgreSQL, Narayana leaves a node's branch in doubt](bugs/narayana-failed-rollback-stays-in-doubt.md)
- [A booking that was reported as rolled back commits after a restart](bugs/narayana-failed-sync-commits-rolled-back-booking.md)
- [Narayana's old store is not imported, although the user follows the errors' advice](bugs/narayana-import-is-skipped.md)
- [With a wrapping plugin, Narayana deletes a commit whose branch a standby does not list](bugs/narayana-named-pool-standby-drops-commit.md)
- [One failed read of a commit record makes recovery roll back an acknowledged booking](bugs/narayana-read-error-expires-commit-record.md)
- [One node that is down delays Narayana's recovery of all others](bugs/narayana-recovery-blocked-by-down-node.md)
- [Narayana's own recovery thread ends at a passing `OutOfMemoryError`](bugs/narayana-recovery-thread-dies-of-error.md)
- [Narayana throws `RollbackException` for a transaction that then commits](bugs/narayana-reports-rollback-of-commit.md)
- [Two JVMs in one log directory erase or replay each other's decisions](bugs/narayana-shared-journal-loses-commit.md)
- [A silent node delays Narayana's recovery of the others](bugs/narayana-silent-node-delays-recovery.md)
- [After a transaction's timeout under Narayana, PostgreSQL's half of the booking commits alone](bugs/narayana-timeout-commits-database-half.md)
- [Object stores that lose decisions or never roll back pass the startup check](bugs/narayana-volatile-store-accepted.md)
- [An inner `save` is sometimes refused if a collection has nearly equal times](bugs/nearly-equal-times-refuse-save.md)
- [A nearly full mirror keeps a dead coordinator's branches locked on healthy nodes](bugs/nearly-full-mirror-blocks-resolution.md)
- [Deploying the new client beside that of 0.3.0 in one JVM unlocks the decision log](bugs/new-deployment-unlocks-old-log.md)
- [Under `--outcome-retention`, an upgraded JVM never rolls back the orphans of a 0.3.0 JVM once their node has restarted](bugs/new-jvm-leaves-old-orphan-in-doubt.md)
- [A member exited if it lacked file descriptors just after its election](bugs/new-leader-exits-without-descriptors.md)
- [A disk from a mirror's first copy served although that mirror had lost its copy](bugs/new-member-skips-lost-copy-check.md)
- [Values are refused for a moment after a mirror with room begins to count](bugs/new-mirror-with-room-is-noticed-late.md)
- [A merge throws `NullPointerException` for a new entity in a many-to-many set](bugs/new-set-element-makes-merge-throw.md)
- [On a volume without a free inode, commits hang and a restart fails](bugs/no-free-inode-hangs-decisions.md)
- [A node whose CA file has only the clients' authority accepts a renewal without `serverAuth`](bugs/node-accepts-renewal-without-server-auth.md)
- [`drop-mirror --data-directory` ignores `--store-id`](bugs/offline-drop-mirror-ignores-store-id.md)
- [One fleet check of 0.3.0 makes the new check accept an added store](bugs/old-check-clears-added-store.md)
- [A client of an abandoned restore stops the current one at each restart](bugs/old-client-stops-restarted-restore.md)
- [Decision logs of 0.1.0 and 0.2.0 can split or drop a commit after their upgrade](bugs/old-decision-logs-split-commits.md)
- [The decision log never learns of one-phase commits, so an old disk takes transactions](bugs/old-disk-after-one-phase-commits.md)
- [A node's disk from before its first mirror serves alone, unless `--mirror` is passed](bugs/old-disk-from-before-add-mirror-serves-alone.md)
- [A node on an old disk overwrote a newer backup that had one unreadable block](bugs/old-disk-overwrites-damaged-backup.md)
- [Format 3's fleet check calls a half-upgraded fleet split](bugs/old-fleet-check-rejects-half-upgraded-fleet.md)
- [A member's old index points into another leader's segment, and the group loses rows](bugs/old-index-names-other-leaders-segment.md)
- [Recovery from an old copy of a JTA decision log splits a booking whose commit is in flight](bugs/old-jta-log-races-with-commit.md)
- [After an upgrade, each concurrent read of a large old batch verified all of it again](bugs/old-large-batch-overloads-reads.md)
- [The backup of a lost decision log splits a commit of the log that replaced it](bugs/old-log-releases-run-of-replacement-log.md)
- [An old decision log releases the outcomes of a run that left no marks, and so splits its commit](bugs/old-log-releases-unmarked-epoch.md)
- [A copy of the log releases its own run although an endpoint of that run is omitted](bugs/old-log-releases-without-unpinned-node.md)
- [After a lost or restored decision log, the manager rolls back one half of a committed booking](bugs/old-log-rolls-back-database-branch.md)
- [A mirror whose `log/` alone was rolled back passed for damaged](bugs/old-log-volume-passes-as-damage.md)
- [A restarted, replaced node took a rolled-back mirror for a witness](bugs/old-mirror-is-witness-after-restart.md)
- [A progress file of 0.2.0 makes `import` panic](bugs/old-progress-file-panics-import.md)
- [Format 3's `resolve --accept-data-loss` accepts a reverted disk of an upgraded store](bugs/old-resolve-trusts-unaccepted-loss.md)
- [Cleaning old segments evicts the history of later ones, so a feed expires within `--history-size` of the present](bugs/old-segments-displace-history.md)
- [A survivor of 0.3.0 could not restart beside a silent voter](bugs/old-survivor-has-no-stop-notice.md)
- [A store that a fleet backup lacks passes if the first check omits it](bugs/omitted-added-store-passes-fleet-check.md)
- [An export fails once a store omits the former claimant that proves a commit](bugs/omitted-claimants-fail-export.md)
- [A backup that names one member does not resume when that member stops](bugs/one-address-backup-does-not-resume.md)
- [After a restart behind a one-way cut, two followers elected no leader](bugs/one-way-cut-blocks-vote.md)
- [A wrapper that reflection cannot follow hides a caught SQL error, and the booking splits](bugs/opaque-wrapper-hides-aborted-branch.md)
- [With open-in-view, a booking commits on xalog and drops its change to an entity](bugs/open-in-view-splits-booking.md)
- [Inside a `UserTransaction` with an unclosed result stream, an inner booking commits without its entity change](bugs/open-stream-redirects-inner-flush.md)
- [Any application can split the transactions of an operator's certificate](bugs/operator-branches-have-no-owner.md)
- [An operator cannot resume an application's import](bugs/operator-cannot-resume-import.md)
- [`xalog transaction` and a restore commit a branch that its manager has rolled back under another application's certificate](bugs/operator-commit-outranks-manager-rollback.md)
- [JTA recovery rolls back a committed branch that a restore has put in doubt again](bugs/orphan-ignores-accepted-loss.md)
- [A Java orphan is rolled back after its siblings' commits have expired](bugs/orphan-ignores-expired-sibling.md)
- [Another fleet's archiver prunes an archive](bugs/other-fleets-archiver-prunes-archive.md)
- [Another manager's old log makes a new log claim the transactions of a lost one](bugs/other-managers-old-log-claims-lost-log.md)
- [A group filled any empty directory at a dead member's address](bugs/other-store-captures-empty-directory.md)
- [Any other update of the same property lets a booking commit without its entity change](bugs/other-update-hides-dropped-change.md)
- [A passing OutOfMemoryError ends the network thread of all Java clients](bugs/out-of-memory-ends-network-thread.md)
- [A passing OutOfMemoryError ends the Java client's sender of decisions](bugs/out-of-memory-stops-decision-sender.md)
- [An archive whose volume fills while no time is restorable is never pruned again](bugs/outage-fills-archive-permanently.md)
- [Failovers use up an application's claims, and the store then refuses all its bookings](bugs/outages-exhaust-claims.md)
- [On a full volume, outcomes use up the reserve, and deletes are then refused for good](bugs/outcomes-consume-the-reserve.md)
- [Outcomes expired while the node answered nothing](bugs/outcomes-expire-while-nothing-is-served.md)
- [A member whose name resolves to another member is never reached, or is counted twice](bugs/outdated-name-reaches-other-member.md)
- [An outer transaction that cancels an inner booking commits only on xalog](bugs/outer-cancellation-is-not-flushed.md)
- [A transaction that JTA began commits the entity change of a failed inner booking](bugs/outer-commit-keeps-refused-inner-change.md)
- [The outer flush deletes an inner booking's element of a list inside an embeddable](bugs/outer-flush-undoes-embedded-collection.md)
- [An outer flush repeats an inner merge, and undoes another request's booking](bugs/outer-flush-undoes-other-booking.md)
- [Without xalog, an outer rollback drops a committed inner transaction's change to the controller's entity](bugs/outer-rollback-drops-inner-change.md)
- [A transaction that loads an entity itself undoes its inner booking's update of that row](bugs/outer-transaction-undoes-inner-booking.md)
- [An oversized `coordinator_context` waits for locks, uncounted](bugs/oversized-context-waits-for-locks.md)
- [One request of 61 MiB took 3 GB before it was refused](bugs/oversized-request-memory.md)
- [A promoted mirror kept the files of its unfinished snapshot](bugs/partial-files-remain-after-promotion.md)
- [An archiver that cannot reach one store keeps a second, healthy archiver from making any time restorable](bugs/partitioned-archiver-starves-the-other.md)
- [The times of a partly restored fleet are restorable](bugs/partly-restored-fleet-is-archived.md)
- [A group of three stops after one lost machine, if another member was paused before](bugs/pause-then-loss-stops-group.md)
- [A paused client kept 16 MiB for each of its streams, without a total](bugs/paused-client-memory.md)
- [A sole voter's `--peer` can list a sixth voter](bugs/peers-list-a-sixth-voter.md)
- [Behind PgBouncer, a commit disables `statement_timeout` for other clients](bugs/pgbouncer-leaks-decision-settings.md)
- [pgjdbc 42.7.11 fails recovery's commits with `autoCommit=false`](bugs/pgjdbc-fails-recovery-commits.md)
- [A restore plan needs manual decisions if one manager uses two applications](bugs/plan-across-applications-needs-decisions.md)
- [A restore refuses one application's bookings if the stores name that application differently](bugs/plan-compares-local-names.md)
- [A plan from the archive counts another application's vote](bugs/plan-counts-foreign-vote.md)
- [A plan rolls back a JTA branch whose sibling is not archived](bugs/plan-ignores-unarchived-jta-sibling.md)
- [A plan misses an operator's commit that precedes a sibling's vote](bugs/plan-misses-early-heuristic-commit.md)
- [A plan misses an early read-only vote, and refuses `--commit`](bugs/plan-misses-early-read-only-vote.md)
- [A plan's feed position for an empty store is valid on every store](bugs/plan-prints-position-of-any-empty-store.md)
- [`plan-restore` fails on a healthy S3 archive, because it leaves its own requests unpolled until they time out](bugs/plan-restore-times-out-own-reads.md)
- [A plan rolls back a branch whose sibling's commit is archived](bugs/plan-rolls-back-archived-commit.md)
- [A plan splits a transaction whose last resource commits in one phase](bugs/plan-splits-last-resource-commit.md)
- [On two paths, a booking that is reported as rolled back leaves a row in PostgreSQL](bugs/postgresql-branch-commits-alone.md)
- [A group needs the operator if every member stops during a replacement](bugs/power-loss-during-replacement-blocks-election.md)
- [A power loss just after an import restores its progress file, so the next import of that file writes nothing](bugs/power-loss-revives-import-progress.md)
- [A voter with `--leader-priority` won elections while it was far behind](bugs/priority-elects-lagging-voter.md)
- [A healthy leader handed over to a `--leader-priority` voter that had no index yet](bugs/priority-hands-over-without-index.md)
- [`--leader-priority` kept returning the leadership to a member with a full volume](bugs/priority-returns-to-full-volume.md)
- [The successor of a node that is lost during `add-mirror` takes the new mirror for a dropped one](bugs/promotion-takes-new-mirror-for-dropped.md)
- [A pruned plan and a wrong directory were reported as damage](bugs/pruned-plan-called-damage.md)
- [On Python 3.14, a signal handler's exception can make every later `run_with_retries` hang](bugs/python-3.14-signal-hangs-retries.md)
- [The Python client accepts a node's certificate by its common name, if it has no `subjectAltName`](bugs/python-accepts-common-name.md)
- [Python's `add(key, None)` adds 0](bugs/python-add-accepts-none.md)
- [A write in an `atexit` handler fails](bugs/python-atexit-write-fails.md)
- [A block commits in part after it caught a signal's exception](bugs/python-caught-signal-commits-partial-block.md)
- [A Python client that has followed one move of a single node misses the next, and never reconnects](bugs/python-client-misses-second-move.md)
- [After a backward step of its clock, Python's `resolve_outcome` reports an expired commit as rolled back](bugs/python-clock-step-hides-expired-commit.md)
- [Signals, forks and finalizers break the Python client's connection](bugs/python-connection-shares-locks-with-callers.md)
- [A Python change feed fails with "the client is closed" as soon as its `Client` is garbage-collected](bugs/python-feed-closed-by-finalizer.md)
- [Python accepts a write after a sibling's read-only vote once the reader is unreferenced](bugs/python-forgets-read-only-vote.md)
- [A forked child rolls back its parent's prepared branch](bugs/python-forked-child-rolls-back-branch.md)
- [A signal handler's `TimeoutError` is lost while a Python feed connects with TLS](bugs/python-handshake-swallows-signal-exception.md)
- [The Python client cannot use PEM files that Windows saved](bugs/python-pem-byte-order-mark.md)
- [`Branch.rollback()` leaves a prepared branch in doubt, without an error](bugs/python-prepared-branch-ignores-rollback.md)
- [Python reports a refused decision as work to be retried](bugs/python-refused-decision-looks-retryable.md)
- [The Python client cannot connect once an unneeded certificate in the node's chain expires](bugs/python-refuses-expired-extra-certificate.md)
- [The Python client cannot connect if its CA file has a key rollover's link certificate](bugs/python-refuses-rollover-authority.md)
- [The Python client refuses a root of version 3 without `basicConstraints`, which 0.3.0 accepts](bugs/python-refuses-root-without-constraints.md)
- [The Python client refuses four kinds of trust anchor without naming the cause](bugs/python-refuses-unusual-trust-anchors.md)
- [The Python client refuses a node whose subject has an emailAddress in UTF8String](bugs/python-refuses-utf8-email-subject.md)
- [The Python client refuses a wildcard certificate for a host name with an underscore](bugs/python-refuses-wildcard-with-underscore.md)
- [A signal handler's exception in Python's `run_with_retries` can hang another thread for good, or fail it with `ValueError`](bugs/python-signal-hangs-other-thread.md)
- [A Python signal handler that creates a snapshot deadlocks the main thread if that was creating one too](bugs/python-snapshot-deadlocks-signal-handler.md)
- [Python's `create_snapshot` raises `RuntimeError` in an `atexit` handler, and in every thread once the main thread has returned](bugs/python-snapshot-fails-after-main-thread.md)
- [While PostgreSQL is down, borrowers ignore Agroal's `acquisitionTimeout`](bugs/queued-logins-ignore-acquisition-timeout.md)
- [After `--outcome-retention` is raised, a clock that is ahead overstates `retained_age_ms`](bugs/raised-retention-overstates-retained-age.md)
- [`read_commits()` returns one response instead of all commits that have arrived, so a batching consumer falls ever further behind](bugs/read-commits-returns-one-response.md)
- [One failed read made a follower zero intact, confirmed batches](bugs/read-error-cuts-confirmed-batches.md)
- [A read error during `plan-restore` hides an operator's commit](bugs/read-error-hides-operator-commit.md)
- [The cleaner left a segment for up to six hours after a transient read error](bugs/read-errors-stop-the-cleaner.md)
- [In a transaction begun through JTA, a `beforeCompletion` hook of a read-only scope can book without that scope's entity](bugs/read-only-completion-hook-drops-entity.md)
- [Each transaction visits all of the request's entities, so a loop beside many is slower than in 0.3.0](bugs/read-only-entities-slow-each-transaction.md)
- [A completion hook of a read-only transaction cannot book through `UserTransaction`](bugs/read-only-flag-refuses-jta-hook.md)
- [A read-only PostgreSQL connection loses its half of a booking](bugs/read-only-pool-splits-booking.md)
- [Inside a transaction that `UserTransaction` began, a booking after a read-only method commits on xalog without its entity change](bugs/read-only-scope-disables-jta-flush.md)
- [A second merge inserts a queued, embedded or replaced element again](bugs/read-only-scope-inserts-lazy-child-twice.md)
- [One read-only transaction on a clone makes an archiver take it for the unreachable original](bugs/read-only-transaction-admits-clone.md)
- [In a read-only transaction, a booking commits on xalog and drops its entity](bugs/read-only-transaction-commits-xalog-half.md)
- [A batch that was damaged after the log had been compared with its copies was cut off](bugs/recovery-cuts-compared-batch.md)
- [After PostgreSQL restarts, recovery reuses a dead pooled connection](bugs/recovery-keeps-a-dead-connection.md)
- [Recovery's connections skip the Agroal pool's interceptors, so a role that one selects cannot commit](bugs/recovery-skips-pool-interceptor.md)
- [Bookings that wait for an in-doubt row keep recovery from committing it](bugs/recovery-waits-for-the-blocked-pool.md)
- [An outdated entity is refused even after `refresh`](bugs/refreshed-entity-is-refused.md)
- [While its own certificate is refused, a process keeps trusting a removed authority](bugs/refused-certificate-keeps-removed-authority.md)
- [A refused first `backup` leaves a directory that 0.2.0 cannot use](bugs/refused-first-backup-blocks-old-release.md)
- [After a `beforeCommit` hook throws a `TransactionException`, the thread's later bookings return success and never commit](bugs/refused-hook-leaks-transaction.md)
- [The point of a refused old disk enters later votes, which nobody can then resolve](bugs/refused-old-disk-blocks-recovery.md)
- [One branch that a JVM may not decide stops its recovery of all later ones](bugs/refused-orphan-blocks-the-others.md)
- [In an imported transaction, a refused pool can commit a statement before its refusal](bugs/refused-pool-commits-in-imported-transaction.md)
- [A refused forced removal deposed the leader](bugs/refused-removal-deposes-leader.md)
- [A rollback that a full node refuses blocks its client for the request timeout](bugs/refused-rollback-blocks-clients.md)
- [A scan can be refused for a minute beside other scans](bugs/refused-scan-starves.md)
- [A refused handshake fences the store's streams](bugs/refused-session-fences-streams.md)
- [A client of a rehearsal copy stops a group that was restored in the last 12 days](bugs/rehearsal-stops-recently-restored-group.md)
- [A rejected `@Async` task blocks its booking for the retry timeout](bugs/rejected-task-blocks-retry.md)
- [Below the watermark, `ReleaseOutcomes` ignores open branches](bugs/release-below-watermark-ignores-branches.md)
- [On a full volume, releases of disjoint ranges use up the reserve, and deletes get `STORAGE_FULL` even after a restart](bugs/releases-exhaust-reserve.md)
- [`remove-member` succeeds on a leader that has just been cut off](bugs/removal-on-cut-off-leader-is-forgotten.md)
- [`remove-member` of the leader waits for ever while the other two voters cannot reach each other](bugs/remove-leader-waits-silently.md)
- [A removed member with an unacknowledged batch keeps the sole voter from starting](bugs/removed-peer-blocks-sole-voter.md)
- [A new certificate leaves a half-committed booking in doubt](bugs/renamed-application-leaves-commit-in-doubt.md)
- [Another application's refused vote under `new_xid` counts as the manager's own rollback](bugs/renamed-refusal-counts-as-own-rollback.md)
- [A group accepts renewed certificates that cannot authenticate its members to each other, and stops at its next failover](bugs/renewal-without-client-auth-stops-group.md)
- [The coordinator moves a `read_committed` get before the lock that guards it](bugs/reordered-read-committed.md)
- [A node accepted any image of a mirror that it was repairing](bugs/repaired-mirror-loses-its-tip.md)
- [A node with intact mirrors answered `DATA_CORRUPTED` for a value that was readable](bugs/repaired-read-answers-data-corrupted.md)
- [A segment that the cleaner once found damaged was never cleaned again](bugs/repaired-segment-is-never-cleaned.md)
- [A follower listed an incarnation twice, and the store then contradicted its own history](bugs/repeated-incarnation-marks-store-stale.md)
- [A repeated `restore --plan` aborts if a restored segment is damaged](bugs/repeated-plan-restore-panics.md)
- [A repeated restore calls an intact backup damaged if a restored segment is short](bugs/repeated-restore-blames-source.md)
- [The third save of one instance is refused if a callback sets a timestamp inside its embeddable](bugs/repeated-save-with-timestamp-is-refused.md)
- [`replace-member` with a misspelled address reports that a learner counts](bugs/replace-member-accepts-unknown-address.md)
- [`replace-member` never returns if the old member is down and the group needs it](bugs/replace-member-hangs-without-quorum.md)
- [`replace-member` and `add-mirror` never returned while the new copy kept failing](bugs/replace-member-never-returns.md)
- [`replace-member OLD LEARNER` waits for ever if its leader loses the request](bugs/replace-member-waits-for-lost-request.md)
- [`replace-pods` waits without a timeout for a pod that is down](bugs/replace-pods-waits-without-timeout.md)
- [After `replace-member` of an idle store, a restarted archiver takes it for a clone](bugs/replaced-idle-node-stops-archive.md)
- [A replaced leader answers from its stale state](bugs/replaced-leader-answers-writes.md)
- [`replace-member` relied on a follower that had failed](bugs/replacement-trusts-silent-follower.md)
- [A restart during the replacement of a silent voter stopped the store](bugs/replacement-voids-stop-notice.md)
- [A mirrored or restored node read its whole log before it used the copy of its checkpoint](bugs/replica-ignores-checkpoint-copy.md)
- [An inner booking drops its change to a suspended entity](bugs/requires-new-booking-drops-entity.md)
- [A REQUIRES_NEW step commits the entity changes of the outer booking](bugs/requires-new-commits-outer-entity.md)
- [Each change of the leader multiplies the reserve of a group of two, until it fills every volume](bugs/reserve-multiplies-at-each-failover.md)
- [After a burst of branches in doubt, the reserve keeps its size for good](bugs/reserve-never-shrinks.md)
- [After a correct fleet restore, `resolve` calls atomic transactions not atomic](bugs/resolve-calls-restored-fleet-not-atomic.md)
- [`xalog resolve --coordinator-id` creates a decision log that a coordinator of 0.3.0 cannot open](bugs/resolve-creates-log-that-old-coordinator-refuses.md)
- [`xalog resolve` blames a node that is down when a running one refuses its requests](bugs/resolve-hides-refusal.md)
- [`resolve --accept-data-loss` exits with 0 although no restore has taken effect](bugs/resolve-passes-ignored-restore.md)
- [After a fleet restore, the printed `xalog resolve` command fails for a coordinator that has not used every store](bugs/resolve-refuses-printed-store-ids.md)
- [Pins are kept by store, so an endpoint loses its pin or has two](bugs/resolve-with-other-address-removes-pin.md)
- [A resolver applies one application's list of participants to another's branches](bugs/resolver-obeys-foreign-context.md)
- [A running resolver refuses its valid renewed certificate because that is no server certificate, and stops resolving](bugs/resolver-refuses-renewed-client-certificate.md)
- [A foreign vote makes a resolver roll back a claimed series' unused XIDs](bugs/resolver-rolls-back-claimed-xids.md)
- [With a RESOURCE_LOCAL factory, each booking commits on xalog and reports a failure](bugs/resource-local-factory-splits-booking.md)
- [A restart of a promoted mirror needed the operator while the other mirror caught up](bugs/restart-after-promotion-needs-operator.md)
- [A follower's restart stopped the store if the leader could not reach the other follower](bugs/restart-beside-cut-link-stops-store.md)
- [After a restart under `--outcome-retention`, `export --last-committed` fails while any two-phase branch is in doubt](bugs/restart-blocks-last-committed-export.md)
- [A restart during a snapshot evicts the recent history, so a consumer gets `HISTORY_EXPIRED`](bugs/restart-evicts-history.md)
- [A restarted follower of two voters deletes its copy on a full volume](bugs/restarted-follower-discards-second-copy.md)
- [A `Read` of several keys never ends while one of them is busy](bugs/restarted-read-starves.md)
- [One unreadable block in a backup's segment makes `restore` copy nothing](bugs/restore-copies-nothing-at-bad-sector.md)
- [`restore` copies nothing from a backup with a damaged record at the end of its log](bugs/restore-copies-nothing-from-damaged-backup.md)
- [A restore can lack a booking that was acknowledged just before the printed time](bugs/restore-lacks-booking-before-printed-time.md)
- [A restored fleet lacks a write that a restored transaction has read through a second Java resource](bugs/restore-lacks-write-that-was-read.md)
- [A fleet restore can presume a rollback that contradicts a manager's log](bugs/restore-presumes-unproven-rollback.md)
- [`xalog restore` cannot follow the manager against a heuristic decision](bugs/restore-refuses-commit-override.md)
- [`restore` cannot override an operator's decision in a fleet backup of 0.2.0](bugs/restore-refuses-override-of-0.2.0-backup.md)
- [After an accepted loss, another application's rollback gets the branch's state](bugs/restored-store-shows-state-to-other-application.md)
- [An inner transaction that sets a value of its merged copy back is refused](bugs/restored-value-refuses-inner-save.md)
- [A resumed backup blames the source for a damaged file that an earlier run staged](bugs/resumed-backup-blames-source.md)
- [A resumed backup refuses the endpoint that it has built, if a former member's address serves another store](bugs/resumed-backup-refuses-own-endpoint.md)
- [`xalog export --connections 1` writes rows out of key order if it resumes a run with more connections](bugs/resumed-export-ignores-key-order.md)
- [A follower that returns from a pause counts as caught up for 2 s](bugs/resumed-follower-counts-as-caught-up.md)
- [A replaced leader's list made `add-member` report a cancellation](bugs/resumed-leader-cancels-command.md)
- [One heartbeat of a replaced leader stopped a sole voter for 10 s](bugs/resumed-leader-stops-sole-voter.md)
- [`resolve` calls a commit discarded on every store, although a retired store has it](bugs/retired-store-commit-called-discarded.md)
- [After a retry by `Retries.runTransaction`, the controller's `save` overwrites the booking's committed row](bugs/retries-helper-lets-save-undo-booking.md)
- [`run_with_retries` repeats an attempt that has committed](bugs/retry-after-unknown-commit.md)
- [`@RetryTransaction` makes half of the bookings fail if they have a `REQUIRES_NEW` step](bugs/retry-annotation-fails-audited-bookings.md)
- [`@RetryTransaction` fails two thirds of the bookings whose order the controller has loaded](bugs/retry-annotation-fails-validated-bookings.md)
- [`@RetryTransaction` commits a booking without its change to a lazily loaded entity](bugs/retry-drops-lazy-entity-change.md)
- [A retried booking drops or repeats its change to the caller's entity](bugs/retry-drops-or-repeats-entity-change.md)
- [After a retry, the controller's `save` overwrites the booking's committed row](bugs/retry-lets-save-undo-booking.md)
- [`@RetryTransaction` without `@Transactional` repeats an entity change in each attempt](bugs/retry-repeats-entity-change.md)
- [Retried Java work repeats a transaction that has committed](bugs/retry-repeats-postgres-commit.md)
- [A retry inside `NOT_SUPPORTED` repeats its change to a suspended entity](bugs/retry-repeats-suspended-change.md)
- [A retry repeats an `@Async` commit under three configurations of `ThreadPoolTaskExecutor`](bugs/retry-repeats-task-of-unobserved-executor.md)
- [Retried Java work can repeat a transaction that the client cannot observe](bugs/retry-repeats-unobserved-transaction.md)
- [`@RetryTransaction` makes no retry in a hook that follows a commit](bugs/retry-skipped-in-after-commit.md)
- [A store cannot be restored while its base has a branch in doubt under the XID of an expired outcome](bugs/reused-xid-makes-plan-unrestorable.md)
- [An open connection keeps its operator's or peer's role after a revocation](bugs/revocation-spares-open-connections.md)
- [A revoked certificate keeps its coordinator off the store](bugs/revoked-certificate-locks-out-coordinator.md)
- [After a failover, a revoked application cannot decide its JTA branches](bugs/revoked-jta-branch-stays-locked.md)
- [A rollback does not end a wait that holds no lock](bugs/rollback-does-not-cancel-read-committed.md)
- [A one-sync commit reports a rollback after an operator has committed a branch](bugs/rollback-reported-after-operator-commit.md)
- [Old segments whose stalled votes were rolled back evict the recent history](bugs/rolled-back-votes-displace-history.md)
- [With the shipped StatefulSet, an upgrade stopped both surviving members in turn while `inventory-0` was down](bugs/rolling-update-stops-degraded-group.md)
- [A manifest that root wrote stopped the node](bugs/root-owned-manifest-stops-node.md)
- [An inner `save` is refused if a column has rounded a `BigDecimal` of the entity](bugs/rounded-decimal-refuses-inner-save.md)
- [The row check fails an outer transaction for the entity's own inner merge](bugs/row-check-refuses-own-save.md)
- [Fast writes fill a smaller mirror past the limit for deletes](bugs/rows-fill-the-mirror-past-the-delete-limit.md)
- [The runbook's restore leaves the archiver waiting for a removed store](bugs/runbook-omits-retired-store.md)
- [An abandoned restore that has never stopped serves new clients](bugs/running-abandoned-restore-serves.md)
- [A node whose directory is swapped before it stops overwrites the new directory's manifest](bugs/running-node-overwrites-swapped-directory.md)
- [The Rust client never reaches a group through a name's second IP address while the first is silent](bugs/rust-group-never-tries-second-address.md)
- [`status --safe-to-stop` approves every node before 0.3.0](bugs/safe-to-stop-approves-old-release.md)
- [On an idle store, `--safe-to-stop` counted a follower whose volume was frozen](bugs/safe-to-stop-counts-frozen-follower.md)
- [`--safe-to-stop` counted a voter whose volume was full](bugs/safe-to-stop-counts-full-voter.md)
- [`--safe-to-stop` counts a follower whose process has exited](bugs/safe-to-stop-counts-stopped-member.md)
- [`--safe-to-stop` permits stopping the only member that reaches both others](bugs/safe-to-stop-ignores-cut-link.md)
- [`--safe-to-stop` counted a voter whose index volume had stalled](bugs/safe-to-stop-misses-stalled-index-volume.md)
- [After a rollback, a `save` of the controller's entity undoes another request's booking](bugs/save-after-rollback-undoes-other-booking.md)
- [A `save` of the entity that an inner transaction has saved, changed and returned is refused](bugs/save-of-current-result-is-refused.md)
- [A `save` of an inner `save`'s result undoes a later booking of that row](bugs/save-of-inner-result-undoes-booking.md)
- [A `save` of an earlier entity undoes some updates that a booking has made with SQL](bugs/save-undoes-query-booking.md)
- [After a `REQUIRES_NEW` booking, the controller's `save` overwrites the booking's committed row](bugs/save-undoes-requires-new-booking.md)
- [A booking is refused for an entity change that is already saved](bugs/saved-change-refuses-booking.md)
- [An inner transaction that adds a saved child to the controller's entity is refused](bugs/saved-child-refuses-inner-transaction.md)
- [A scan with a limit keeps a lock beyond its `resume_key`](bugs/scan-locks-beyond-resume-key.md)
- [A scan that waits for memory ignores `remaining_time_ms`](bugs/scan-queue-ignores-remaining-time.md)
- [The scrub stops a replicated store if one segment is damaged on every copy](bugs/scrub-of-damaged-value-stops-the-store.md)
- [After its first damaged segment, a mirror's scrub skipped the others](bugs/scrub-skips-segments-after-damage.md)
- [Only a request's first booking is retried](bugs/second-booking-is-not-retried.md)
- [With two applications' clients of one store, Narayana replays a commit with the wrong certificate for ever](bugs/second-certificate-blocks-recovery.md)
- [A refused second deployment in one JVM unlocks the decision log](bugs/second-class-loader-unlocks-log.md)
- [An export exits with 0 without its file if a second one starts at its end](bugs/second-export-withdraws-finished-file.md)
- [A second inner booking erases the first one's mark of an outdated entity](bugs/second-inner-booking-erases-outdated-mark.md)
- [A second inner merge inserts the new element of a collection of values again](bugs/second-inner-save-repeats-list-element.md)
- [The second merge of a detached entity with a `@PreUpdate` timestamp is refused](bugs/second-merge-of-audited-entity-is-refused.md)
- [Narayana's recovery commits through another pool's role, so an acknowledged booking stays half applied](bugs/second-pool-blocks-recovery.md)
- [An inner booking commits without its addition to a lazy list that already has a queued one](bugs/second-queued-addition-is-not-detected.md)
- [A log that lacks an epoch releases its outcomes, and so splits a reported commit](bugs/second-resolve-splits-commit.md)
- [A second SIGTERM during a catch-up stopped the store beside a silent voter](bugs/second-restart-has-no-stop-notice.md)
- [A booking that changes a JSON, array or converted value in the result of `save` is refused](bugs/second-save-of-json-property-is-refused.md)
- [Under Atomikos, a worker writes into a transaction that is suspended for the second time](bugs/second-suspension-accepts-worker.md)
- [With `index/` on its own volume, a lagging mirror needs space for two indexes](bugs/separate-index-volume-blocks-catch-up.md)
- [Reassigning a coordinator's former subject gives its series to another application](bugs/series-follows-its-former-subject.md)
- [A session that a worker thread has enlisted accepts other transactions, and refuses its own](bugs/session-enlisted-by-worker-has-no-transaction.md)
- [If an entity listener makes the first `getSession` call, a hidden `DataSource` is never checked](bugs/session-in-listener-skips-connection-check.md)
- [The outer flush deletes an inner booking's element of a set of embeddables](bugs/set-of-embeddables-loses-inner-booking.md)
- [A booking that runs `SET LOCAL ROLE` commits on xalog, and its PostgreSQL half stays prepared](bugs/set-role-leaves-database-half-prepared.md)
- [An upgraded JVM fails to start while a JVM of 0.2.0 books in the same directory](bugs/shared-directory-import-fails-under-load.md)
- [An inner change to a JSON or array value in a merge's result makes the outer flush undo another request's booking](bugs/shared-value-makes-outer-flush-undo-booking.md)
- [A short catch-up from a mirror drops an accepted loss](bugs/short-catch-up-drops-accepted-loss.md)
- [Short-lived Java clients still use up an application's claims](bugs/short-jobs-exhaust-claims.md)
- [One stalled PUT, or a few seconds of 503, discards a whole base upload, so recurring faults leave no time restorable](bugs/short-outage-discards-base.md)
- [`restore` copies nothing if a short segment has lost only unused bytes](bugs/short-padding-restores-nothing.md)
- [A short run delivers only the xalog half of its logged commits](bugs/short-run-skips-database-recovery.md)
- [A node writes into a truncated spare segment, and then never starts again](bugs/short-spare-segment-blocks-restart.md)
- [After a group has shrunk to one node, a connected client reports another store as a retryable outage](bugs/shrunk-group-hides-wrong-store.md)
- [The leader's restart with SIGTERM stops an idle store if one follower's disk has stalled](bugs/shutdown-beside-unnoticed-stall-stops-store.md)
- [The leader's restart with SIGTERM stops the store if a follower's disk stalls at about the same time](bugs/shutdown-just-after-stall-stops-store.md)
- [Recovery rolls back the votes of a reverted disk if the sibling fails during the check of its release](bugs/sibling-crash-defeats-release-check.md)
- [A leader without a handover sometimes panics at SIGTERM](bugs/sigterm-aborts-leader.md)
- [A SIGTERM during a handover stopped the store beside a silent voter](bugs/sigterm-during-handover-stops-store.md)
- [SIGTERM closes the pool under running commits, and acknowledged bookings stay half applied](bugs/sigterm-leaves-database-half-prepared.md)
- [Under Narayana, a silent PostgreSQL server delays the stores' logged commits by 40 s each](bugs/silent-database-delays-store-recovery.md)
- [A borrow of a silent Agroal connection outlasts the transaction's timeout](bugs/silent-database-outlasts-timeout.md)
- [A commit that Atomikos repeats on a silent PostgreSQL server has no timeout](bugs/silent-postgresql-blocks-other-pools.md)
- [A silent PostgreSQL primary stops commits and Narayana's recovery](bugs/silent-postgresql-failover-stops-recovery.md)
- [The rehearsal of one store's backup ignores `--presume-commit`](bugs/single-rehearsal-ignores-presume-commit.md)
- [A second archiver's slow clock puts later writes into a restore](bugs/slow-archiver-clock-restores-later-writes.md)
- [After a change of leader, `finalize-upgrade` succeeds beside a slow archiver of 0.3.0](bugs/slow-archiver-misses-finalize.md)
- [With a clock behind an earlier loss, one old client undoes `accept-data-loss`](bugs/slow-clock-after-earlier-loss-marks-stale.md)
- [A slow clock at an upgrade makes an expired commit look rolled back](bugs/slow-clock-at-upgrade-proves-rollback.md)
- [An old decision log that has run with a slow clock splits a commit of a lost run](bugs/slow-clock-hides-lost-run.md)
- [After `accept-data-loss` with an unset clock, one old client marks the store stale again](bugs/slow-clock-lets-client-undo-accepted-loss.md)
- [A node with a slow clock omits an intermediate that its clients need](bugs/slow-clock-omits-needed-intermediate.md)
- [A slow clock during a restore lets a split fleet pass its check](bugs/slow-clock-passes-split-fleet.md)
- [After a restore with a slow clock, an old client undoes the next `accept-data-loss`](bugs/slow-clock-step-blocks-second-restore.md)
- [Slow feed consumers of a large commit block a fast one](bugs/slow-consumers-block-fast-one.md)
- [The node disconnects consumers that are reading a large commit slowly, and each starts it again](bugs/slow-consumers-disconnect-each-other.md)
- [A retried one-phase commit ends with `OutcomeUnknown` if a failover takes over 2 s](bugs/slow-failover-hides-one-phase-outcome.md)
- [One follower with slow syncs filled the leader's volume](bugs/slow-follower-fills-leader.md)
- [Behind a slow buffering proxy, a large read loses its own transaction](bugs/slow-link-rolls-back-live-branch.md)
- [A slow name server makes `add-member` refuse a healthy member](bugs/slow-lookup-fails-add-member.md)
- [A node never started while its mirror's syncs took 1.6 s](bugs/slow-mirror-blocks-start.md)
- [A fleet snapshot shows half of a transaction if a commit expires between its cut and its next step](bugs/slow-snapshot-omits-expired-commit.md)
- [The coordinator never runs a slow store's branch first if the other store's bookings use the slow one too](bugs/slow-store-is-never-detected.md)
- [Five seconds of slightly slow syncs on the leader fail a running export or backup, and the export loses all its rows](bugs/slow-sync-fails-export.md)
- [With syncs of 0.4 s, a group never elected a leader](bugs/slow-syncs-block-election.md)
- [Below about 18 Mbit/s to S3, no base of 64 MiB or more is ever uploaded](bugs/slow-uplink-completes-no-base.md)
- [Beside a slow voter, `--safe-to-stop` never succeeds on an idle store if it is asked every 5 s](bugs/slow-voter-fails-safe-to-stop.md)
- [Responses with small rows count 5.6 times their size, so committed `Execute` calls get `UNAVAILABLE`](bugs/small-rows-discard-committed-response.md)
- [A snapshot erased the evidence that a mirror was rolled back](bugs/snapshot-hides-rollback.md)
- [A fleet snapshot shows a state that no serial order produces](bugs/snapshot-is-not-serializable.md)
- [After a suspension, a snapshot misses the expiry of a sibling's commit](bugs/snapshot-misses-expiry-after-suspension.md)
- [A new member on a snapshot of a running single node deposes it](bugs/snapshot-of-single-node-takes-over.md)
- [Releasing a snapshot evicts the history after its position, so the feed that continues it gets `HISTORY_EXPIRED`](bugs/snapshot-release-evicts-history.md)
- [A snapshot's scan delays bookings](bugs/snapshot-scan-delays-bookings.md)
- [A snapshot replaced a follower's last head segment with a shorter one](bugs/snapshot-shortens-follower-log.md)
- [A snapshot shows half of a transaction if a store has discarded one branch's commit and has another branch](bugs/snapshot-splits-same-store-siblings.md)
- [A snapshot takes an operator's commit under 0.1.0 for the manager's](bugs/snapshot-trusts-upgraded-heuristic.md)
- [After a fleet check has passed, the only store of a cut makes the same fleet's backup exit with 8](bugs/sole-store-check-refuses-new-store.md)
- [A sole voter with a damaged batch header exited at each start although its learner had the batch](bugs/sole-voter-is-not-repaired-from-learner.md)
- [After a group has shrunk to one voter, an expired position is retryable for ever](bugs/sole-voter-never-reports-expiry.md)
- [After a forced removal, new clients refuse the serving survivor although most of their addresses are members](bugs/sole-voter-reports-no-members.md)
- [On Spring Boot 4, a `REQUIRES_NEW` transaction in a completion hook fails without open-in-view](bugs/spring-7-refuses-transaction-in-hook.md)
- [An SQL `COMMIT` inside a booking commits its PostgreSQL half alone, and some uses of `ROLLBACK` are not detected](bugs/sql-commit-commits-database-half.md)
- [An SQL `ROLLBACK` inside a booking lets its xalog half commit alone](bugs/sql-rollback-splits-booking.md)
- [After a crash, one damaged header makes every value of a large branch unreadable](bugs/staged-seed-lost-in-crash.md)
- [A start restored the copy of a batch that an earlier recovery had discarded](bugs/stale-copy-is-restored.md)
- [The runbook's first option for a stale group never served](bugs/stale-group-runbook-never-serves.md)
- [The leader hint of an earlier search gives a pinned client a final `STALE_STORE` from a healthy group](bugs/stale-leader-hint-ends-search.md)
- [After a rollback that used only xalog, a merge of the detached entity undoes a later update without a write to a store](bugs/stale-merge-undoes-update-without-xalog.md)
- [The procedures for a stale disk and an accepted loss leave out the other copies](bugs/stale-replicated-store-procedure.md)
- [An archiver that dies or stalls during a base fills the node's volume, and the node refuses writes with STORAGE_FULL](bugs/stalled-base-fills-node.md)
- [A follower whose disk stalled during its catch-up filled the leader's volume](bugs/stalled-catch-up-fills-leader.md)
- [Four paused consumers keep every other consumer of a member from passing a large commit](bugs/stalled-consumers-block-feed.md)
- [If one leader's disk stalls during a base, the archiver takes no further base of any store, and `xalog backup` never ends](bugs/stalled-disk-stops-all-bases.md)
- [One stalled follower makes a group refuse values](bugs/stalled-follower-refuses-values.md)
- [A leader whose `index/` volume stalls stays if its log's volume fills first](bugs/stalled-index-fills-log-and-keeps-leader.md)
- [A leader whose `index/` volume stalled was never replaced](bugs/stalled-index-volume-keeps-leader.md)
- [After a stall of the coordinator's disk and its crash, rolled-back branches stay locked](bugs/stalled-log-leaves-rollbacks-in-doubt.md)
- [A log collector that stopped reading hung every request](bugs/stalled-log-reader-hangs-requests.md)
- [A repair that asked a stalled mirror never ended](bugs/stalled-mirror-blocks-every-repair.md)
- [Beside a stalled reader of an unrelated key, a hot key throttles a process's bookings on another store](bugs/stalled-reader-revives-hot-key-throttle.md)
- [A stalled stream keeps a deposed leader's engine in memory](bugs/stalled-stream-keeps-closed-engine.md)
- [A node whose sync never returned was healthy to `/health` and to every alert](bugs/stalled-sync-raises-no-alert.md)
- [A start that waited for a full or stalled mirror did not name it](bugs/start-hides-failing-mirror.md)
- [With the application's own manager, the JVM does not exit after its Spring context closes](bugs/starter-leaves-recovery-thread-running.md)
- [A starting node answered `no mirrors`](bugs/starting-node-lists-no-mirrors.md)
- [`drop-mirror` on a starting node succeeds before the drop is stored](bugs/startup-drop-is-reported-before-it-is-stored.md)
- [With `statement_timeout`, a failover to PostgreSQL's synchronous standby splits acknowledged bookings](bugs/statement-timeout-splits-booking-at-failover.md)
- [`xalog status` counts another store that serves on one address of a group](bugs/status-counts-another-store.md)
- [`XALOG_ENDPOINTS` overrides `xalog status --endpoint`](bugs/status-ignores-endpoint-flag.md)
- [After `admit-member`, a former leader admitted an old disk by its stop notice, and commits were lost](bugs/stop-notice-outlives-admit-member.md)
- [An expired commit can pass for a rollback if both of a machine's clocks stop](bugs/stopped-clocks-hide-expired-commit.md)
- [A new leader refuses values although it lists enough counting followers with space](bugs/storage-full-after-election-with-one-full-follower.md)
- [A new leader refuses values just after a follower with space has completed its write quorum](bugs/storage-full-at-first-write-quorum.md)
- [`--store-id` does not protect a follower or a starting node](bugs/store-id-ignored-by-follower.md)
- [One idle store without rules lets a fleet export starve](bugs/store-without-rules-starves-export.md)
- [Decisions waited behind large requests that waited for the receive pool](bugs/streams-of-one-connection-deadlock.md)
- [An Agroal pool with `transactionRequirement(STRICT)` opens no connection](bugs/strict-pool-refuses-background-login.md)
- [A successor never told a mirror that had been dropped while it was down](bugs/successor-forgets-dropped-mirror.md)
- [An import that was taken over reconnects, and overwrites acknowledged updates](bugs/superseded-import-overwrites-updates.md)
- [An import that is suspended while it connects overwrites later updates](bugs/suspended-import-overwrites-updates.md)
- [A suspended import writes a batch again whose outcome has expired](bugs/suspended-import-rewrites-expired-batch.md)
- [Under Narayana, another thread writes into a suspended transaction](bugs/suspended-session-accepts-write.md)
- [JTA synchronizations get STATUS_COMMITTED for a booking that rolls back](bugs/synchronization-told-committed.md)
- [The systemd unit killed a leader before its handover had ended](bugs/systemd-kills-leader-during-handover.md)
- [Damage that reached the end of the log silently shortened the history](bugs/tail-damage-after-clean-stop.md)
- [A subject with a TeletexString or BMPString skips its access rule, and gets a wider one](bugs/teletex-subject-skips-its-rule.md)
- [The coordinator's tests sometimes restore a decision log that ends before its synced position](bugs/test-copies-log-after-its-synced-position.md)
- [A test of backups sometimes reads a node's log before its `serving` line](bugs/test-reads-log-before-serving-line.md)
- [After an Atomikos timeout on a silent PostgreSQL server, the transaction's next borrow waits without a limit](bugs/timeout-abort-blocks-second-borrow.md)
- [After PostgreSQL stalls around an Atomikos timeout, the pool lends a closed connection](bugs/timeout-abort-leaves-closed-connection.md)
- [A timeout fails the request's next transaction](bugs/timeout-fails-next-transaction.md)
- [A booking that times out fails with a non-retryable DUPLICATE_XID](bugs/timeout-gives-duplicate-xid.md)
- [One `save` in an `afterCommit` hook is refused if the entity has `@UpdateTimestamp` or `@LastModifiedDate`](bugs/timestamp-refuses-save-in-hook.md)
- [A certificate that is not valid yet replaces a working one](bugs/tls-reload-accepts-unusable-certificate.md)
- [A reload accepts a certificate that has lost its peer role or a name](bugs/tls-renewal-loses-role-or-name.md)
- [A TLS renewal with unchanged names is refused](bugs/tls-renewal-with-same-names-refused.md)
- [Some tools leave temporary files, or report an outdated state](bugs/tools-leave-files-or-misreport.md)
- [A torn write of the Java decision log's synced length keeps the JVM from starting](bugs/torn-length-block-refuses-start.md)
- [A fleet's transaction that starts on a dead stream of a resumed memory image can split](bugs/transaction-in-memory-image-can-split.md)
- [`xalog transaction` ignores the list of heuristic decisions](bugs/transaction-omits-listed-heuristic.md)
- [`xalog transaction` proves the rollback of a commit after a release on a store that is no participant](bugs/transaction-proves-rollback-after-unrelated-release.md)
- [`xalog transaction` proves the rollback of a committed transaction](bugs/transaction-proves-rollback-of-commit.md)
- [`xalog transaction` advises a rollback beside a commit that format 3 has expired](bugs/transaction-trusts-old-release.md)
- [Narayana's TransactionalDriver lends a PostgreSQL connection that is still in a transaction](bugs/transactional-driver-splits-bookings.md)
- [With TransactionalDriver and MySQL, an acknowledged booking loses its row](bugs/transactional-driver-splits-mysql-bookings.md)
- [A read whose repair was interrupted got `DATA_CORRUPTED`](bugs/transfer-during-repair-data-corrupted.md)
- [A `save` of a suspended or detached entity is refused if the database has transformed a value that the request wrote](bugs/transformed-value-refuses-save.md)
- [A transient read error makes `restore` drop commits of an intact backup](bugs/transient-read-error-truncates-restore.md)
- [A plan rolls back a Java branch whose truncated context omits a sibling outside the archive](bugs/truncated-context-hides-unarchived-sibling.md)
- [A node did not fetch a truncated segment from its mirror](bugs/truncated-sealed-segment-is-not-repaired.md)
- [A fleet restore that is killed twice does not resume](bugs/twice-interrupted-fleet-restore-is-refused.md)
- [A booking that changes or merges two copies of one JPA row can commit without one change](bugs/two-copies-of-an-entity-split-booking.md)
- [The idle leader's restart stops a group of five if its first two candidates have stalled disks](bugs/two-stalled-candidates-outlast-leader.md)
- [A former leader with only unacknowledged batches is refused as a second history, and never rejoins](bugs/unacknowledged-tail-refused-as-second-history.md)
- [An image from a mirror's first copy passed the test for a rollback](bugs/unadmitted-mirror-image-hides-successor.md)
- [A unary call accepts a session and fences nothing](bugs/unary-session-fences-nothing.md)
- [An inner `save` of an unchanged, suspended entity without `@Version` overwrites another request's change](bugs/unchanged-inner-save-undoes-other-booking.md)
- [The starter accepts a plain pool inside a template, or added to a router](bugs/unchecked-data-source-splits-booking.md)
- [Another application's vote under a booking's XID splits that booking](bugs/unclaimed-series-accepts-foreign-vote.md)
- [A store of release 0.3.0 that a fleet backup lacks passes if the first check omits it](bugs/undated-added-store-passes-fleet-check.md)
- [Under TLS, step 2 of "Undoing bad writes" never ends](bugs/undo-copy-fails-under-tls.md)
- ["Undoing bad writes" imports one half of a one-sync booking that production has rolled back](bugs/undo-imports-rolled-back-booking.md)
- [The runbook's "Undoing bad writes" overwrites later good writes](bugs/undo-procedure-overwrites-good-writes.md)
- [An unexpected exception stops the Java client's orphan resolver until the JVM restarts](bugs/unexpected-exception-stops-orphan-resolver.md)
- [An unfinished generator stalls every thread of a Python client](bugs/unfinished-generator-stalls-client.md)
- [Rollback listeners run for a committed booking](bugs/unknown-outcome-runs-rollback-listeners.md)
- [`UNLESS_VOTED` rolls back a large branch whose `Prepare` is running](bugs/unless-voted-cancels-running-prepare.md)
- [After a power loss during `add-mirror`, the start took the new mirror for a dropped one](bugs/unlisted-mirror-ahead-blocks-start.md)
- [A scan without locks allocates for every undecided key in its range](bugs/unlocked-scans-keep-observers.md)
- [Without a store ID, one silent node limits Narayana's recovery to one record in 10 s](bugs/unpinned-silent-node-blocks-recovery.md)
- [A drop that no mirror had stored hid a mirror of the successor](bugs/unpublished-drop-outranks-successor.md)
- [Under Narayana, an unreachable PostgreSQL host delays the stores' logged commits by 20 s each](bugs/unreachable-database-delays-store-recovery.md)
- [`xalog resolve --watch` silently stops resolving once its standard output is no longer read](bugs/unread-output-stops-watcher.md)
- [Every booking fails if its PostgreSQL role may not read `pg_roles`](bugs/unreadable-catalog-fails-every-booking.md)
- [Two voters stopped if the leader had lost a segment, and the follower's copy had a bad sector](bugs/unreadable-follower-copy-stops-two-voters.md)
- [A bad sector under a heuristic decision keeps the node from starting](bugs/unreadable-heuristic-blocks-start.md)
- [One unreadable object of a directory archive aborts `verify`, and fails plans for times that do not need it](bugs/unreadable-round-blocks-other-times.md)
- [An unreadable file that an interrupted backup has staged fails every later run](bugs/unreadable-staged-file-blocks-backups.md)
- [An unregistered client commits on an old disk](bugs/unregistered-client-accepts-old-disk.md)
- [An increment whose bounds lie between two outcomes waits instead of failing](bugs/unsatisfiable-increment-waits.md)
- [Writes in a branch's second request filled the unsynced log without a bound](bugs/unsynced-log-memory.md)
- [`plan-restore --until` ignores a named time zone](bugs/until-ignores-time-zone.md)
- [A commit on two healthy stores waits for a silent store that it does not use](bugs/unused-silent-store-stalls-commit.md)
- [An update of an association, or of an entity with a generated value, is refused although the outdated column is in another table](bugs/update-of-other-table-is-refused.md)
- [An upgrade from 0.2.0 during a mirror's first copy needs the operator](bugs/upgrade-during-first-copy-needs-operator.md)
- [An outcome that expired under 0.1.0 looks like no branch after the upgrade](bugs/upgrade-forgets-expired-outcomes.md)
- [An upgraded group forgets its first vote after a fleet restore](bugs/upgrade-forgets-first-vote.md)
- [An upgraded store reports the rollback of an unknown XID as "unknown", although nothing can expire](bugs/upgrade-hides-rollbacks.md)
- [After an upgrade on a full volume, work is refused for a lack of inodes that does not exist](bugs/upgrade-on-full-volume-claims-no-inode.md)
- [The upgrade's check of a restored store does not name the upgrade that it waits for](bugs/upgrade-step-waits-without-naming-upgrade.md)
- [After an upgrade through 0.2.0, a commit that expired under 0.1.0 looks like no branch](bugs/upgrade-through-0.2.0-forgets-expired-outcomes.md)
- [After an upgrade through 0.2.0, `Rollback` proved the rollback of a commit that had expired under 0.1.0](bugs/upgrade-through-0.2.0-proves-rollback-of-commit.md)
- [Before `finalize-upgrade`, a claim stays with a replaced subject](bugs/upgraded-claim-stays-with-replaced-subject.md)
- [An upgraded member whose volume is too small for two copies does not rejoin a leader of 0.3.0 after an election](bugs/upgraded-former-leader-refuses-refill.md)
- [A new Narayana log claims the processes of a lost one](bugs/upgraded-narayana-lost-log-rolls-back-database.md)
- [The new `backup` exits with 8 for a healthy fleet with a store that 0.3.0 restored alone](bugs/upgraded-sole-store-fails-backup.md)
- [After the upgrade to 0.3.0, the commit of a stalled branch ends a current feed with `HISTORY_EXPIRED`](bugs/upgraded-stalled-commit-ends-feed.md)
- [Before `finalize-upgrade`, a series stays with its subject while a vote of 0.3.0 is in doubt](bugs/upgraded-vote-delays-handover.md)
- [A vote of 0.3.0 loses its owner after `finalize-upgrade` and a failover](bugs/upgraded-vote-loses-owner.md)
- [`verify` reported an unreadable checkpoint as damage to the log](bugs/verify-calls-unreadable-checkpoint-log-damage.md)
- [`verify` of an intact store exits with 1 if `TMPDIR` has too little free space](bugs/verify-fails-on-small-tmpdir.md)
- [`verify --archive` lists times of 0.3.0 that `plan-restore` refuses](bugs/verify-lists-times-that-plan-refuses.md)
- [`verify` misses the deletion of an archive's newest round](bugs/verify-passes-deleted-newest-round.md)
- [`verify` misses the deletion of an archive's newest rounds together with their marker](bugs/verify-passes-deleted-round-and-marker.md)
- [`verify` missed some faults of an index](bugs/verify-passes-some-faults.md)
- [`verify` passed backups that `restore` refuses](bugs/verify-passes-unrestorable-backup.md)
- [`verify` reported lost records in an intact backup whose last run was killed](bugs/verify-reports-loss-after-interrupted-backup.md)
- [`verify` reports pruned objects as damage if a store has a gap before an outage ends](bugs/verify-reports-pruned-outage.md)
- [A vote whose `new_xid` is in a series loses its owner at a restart](bugs/vote-renamed-into-series-loses-owner.md)
- [No resolver finishes or reports a one-sync booking that began before its JVM had reconnected to a store with an accepted loss](bugs/vote-with-point-before-loss-is-never-resolved.md)
- [A waiting `replace-member` undoes the `remove-member` that cancels it](bugs/waiting-command-undoes-cancellation.md)
- [A `Read` is in memory three times, and is charged once](bugs/waiting-read-has-three-copies.md)
- [Reads that wait for a key in doubt make another key unwritable](bugs/waiting-reads-starve-other-key.md)
- [Scans that wait for a branch in doubt keep megabytes that no limit counts](bugs/waiting-scans-keep-uncounted-plans.md)
- [Transactions that wait for a silent store keep a fleet from finishing any other](bugs/waiting-transactions-starve-resolver.md)
- [`resolve --watch` asks a copy of a store, if two endpoints serve it](bugs/watcher-asks-copy-of-store.md)
- [A caught SQL error splits a booking behind an application's wrapper](bugs/wrapper-splits-booking.md)
- [After a rollback, the request's next booking drops its entity change](bugs/xalog-rollback-detaches-entities.md)
- [A leader was safe to stop although no follower had an index yet](bugs/young-successor-rebuilds-index.md)
- [A restart soon after an upgrade leaves a JVM's orphans to an operator](bugs/young-upgraded-group-leaves-orphans.md)
- [A single voter loses up to 500 ms of commits if a crash is followed by damage to its last batches](bugs/zeroed-tail-loses-commits.md)
