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
| [Cold reads](cold-reads.md) | io_uring loads the page cache: 53,100 reads/s | Blocking threads: 33,700; `O_DIRECT`† |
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

## Operations

| Decision | Result | What lost |
|---|---|---|
| [Fleet backups](fleet-backup.md) | Hold votes, commits and releases while every log tip is read | Holding only decisions, which failed the audit; timestamps†; a resolver after the restore† |
| [Roles](roles.md) | The subject's `OU`; deny by default; poll the files for renewals | An authority for each role†; lists of names†; SIGHUP† |
| [Import formats](import-formats.md) | Resume by row count; one explicit type for numbers | A byte offset; inferring each row's type† |
| [The rolling upgrade](upgrade.md) | Store by store; every wrong order is refused with its cause | Messages with their own version† |

## The node's request path

| Decision | Result | What lost |
|---|---|---|
| [Threads](threading.md) | A connection stays on one thread; small batches sync inline | Work stealing; a writer thread for every sync |
| [Hot path](hot-path.md) | A value cache, prefetching, fat LTO | Pinned threads; decoding requests in groups; profile-guided builds |
| [Background CPU](background-cpu.md) | Segment histories and a batched swap: from about 9 to 5 µs a branch | An index lookup for each survivor |
| [Memory on a cold store](memory-bounds.md) | jemalloc, and limits on memtables, passes and evicted blocks | Plain mimalloc: 140 MiB beyond the live data |
| [Memory](memory.md) | A pool of huge pages, since removed; the whole heap from a 2 GiB cache on | The whole heap at the default size: 617 MiB against a bound of 512 |
| [Lock table](lock-table.md) | Buckets of one cache line; partitioned range locks | 32 shards; one mutex for all ranges |
| [Lock policy](lock-policy.md) | One exclusive waiter for a key; refused writers get successive retry times | Unbounded queues; random backoff; refusals without a sync; sorted keys; parked requests |
| [Counters](escrow.md) | Escrow state inside the key's lock; the commit logs the absolute value | A table of counters†; tracking every counter during a replay† |
| [Scans](scans.md) | Disjoint range locks and remembered gaps; one algorithm over bounds for both directions | A saved scan position; merging ranges in the lock table |
| [Lock release](lock-release.md) | Before the commit's sync: 44 to 74% more updates of one key | After it, which is simpler |
| [Flow control](flow-control.md) | Own gRPC framing, with memory budgets | tonic's framing, which exceeded a 1 GiB cap |
| [Admission queue](admission-queue.md) | One short queue that refuses the excess, so that decisions pass throttled branches | Pausing the stream; one bound for all clients†; an estimated rate† |
| [Forty nodes on one disk](shared-disk.md) | Reusing victims; an idle interrupt CPU | Skipping the inode write, which is not always durable; sync polling, which helped only there |
| [Removals](removals.md) | A mechanism that gains less than the noise goes; jemalloc costs 3 to 5% of CPU | Spinning before a lock; the `cachestat` probe; eviction by heap address; a lazily ordered map |
| [Structure](structure.md) | Components with their own types: the largest import circle fell from 45 files to 6 | New types alone, which enlarged it to 55; a separate type for the state machine† |

## Coordinator and clients

| Decision | Result | What lost |
|---|---|---|
| [One sync to commit](one-sync-commit.md) | Durable votes decide; a resolver fences each prepared branch that it asks | A durable session epoch†; a fence on a range of XIDs† |
| [Recovery with an old log](coordinator-recovery.md) | Fence the earlier streams, then ask the siblings | Waiting†; a designated first node†; a token in each commit† |
| [Hot keys](coordinator-hot-keys.md) | Key queues in the coordinator, for one process | Timeouts alone, ordered locking, wait-die, rounds |
| [Load control](load-control.md) | An adaptive lock timeout and admission limit: fewer retries, no more throughput. Replaced by the [lock policy](lock-policy.md) | A fixed 5 ms; counting every conflict |
| [Overload](overload.md) | A window for each stream | Counting unanswered requests, which blocks other keys |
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
| [Java retries](java-retries.md) | Branches report to the thread's current attempt | Searching the exception's causes†; a variant for each transaction API† |
| [Java XA errors](java-xa-error-codes.md) | `XAER_RMFAIL` while in doubt; a serializable resource | `xaAssumeRecoveryComplete`† |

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

## Records

[Prior art](prior-art.md), [the untuned baseline](baseline.md), [bugs and what found them](bugs.md), and the runs and goals of [0.1.0](measurements-0.1.0.md) and [0.2.0](measurements-0.2.0.md), with those on [forty machines](forty-machines.md) and of [failovers on separate machines](failover-on-machines.md).
