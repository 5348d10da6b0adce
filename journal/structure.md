# The structure of the code

## The engine's import circle

The engine had 45 files in one directory. Counting `use` lines and qualified paths outside tests, 45 of its files imported each other in one circle, so no component could be read or changed alone.

| | Before | After |
|---|---|---|
| Methods of `Node` | 106, in 22 files | 58, in 12 |
| Files in the largest import circle | 45 | 6, within `locks/` and within `recovery/` |

Giving cleaning and checkpoints their own types removed about 30 methods, but the circle *grew* to 55, because every new file joined it. A few upward imports held it together:
the error type imported the branch table, the retention clock and the counters shared a file with an `impl Node`, and `Node` shared one with `Engine`, which imports everything.
Moving those dissolved it. The measure misses calls between the `impl Node` blocks, which are now the XA state machine, admission and the scheduling of cold reads.

A separate type for the state machine was rejected without a trial: it needs nearly every field of `Node`.

## The circle came back

Snapshots, timelines, access rules and the watermark each put a component's type in one file with an `impl Node` block. `Node` imports the type, and the block imports `Node`, so 59 files were one circle again.

| | Before | After |
|---|---|---|
| Files with `impl Node` | 26 | 15 |
| Methods of `Node` | 122 | 85 |
| Files that import `Node` | 34 | 22 |
| Files in the largest import circle | 59 | 12 |

The circle is the largest strongly connected component of the engine's `use` lines and qualified paths, outside tests.

| Part | What it takes instead of `Node` |
|---|---|
| Appending an update record | `RecordWriter`: the log, the state, the locks, contention, admission and space |
| The stale mark, XID claims, known timelines and vote fences | Their own state, and a `RecordWriter` to log a row |
| Access rules | `XidClaims` |
| The watermark, epoch gaps, a snapshot's evidence and the waits for followers' space | `StoreView` |
| A snapshot's cut | The log and the state |
| Recovery | Nothing: it returns a `RecoveredStore`, from which `Node::new` builds the node |

Checkpoints, the cleaner, the scrub, index repair and space took a `StoreView` already. Five upward imports kept them in the circle, such as a checkpoint's import of recovery for `SealedIdentity`. Those items moved down.

What remains, and why:

- The other `impl Node` blocks are the XA state machine, admission, cold reads, the steps of a snapshot's creation, and `GetTransaction`. Most move an `Arc<Node>` into a blocking job or use most of its fields.
- The monitor and `collect_status` take `Node`, because they visit nearly every component. A parameter for each would only repeat its fields.
- The circle of 12 is `state/`, `space/`, `admission/memory.rs` and `StoreView`: a workspace holds a memory charge, admission counts a vote's bytes as space does, and space classifies a workspace's writes.

## Coordinators' IDs

`xalog-proto` has the layouts of IDs (`id_formats.rs`) and of a marked context (`marked_context.rs`). The engine asks it for a series' length, the series of a session's owner, a format's expiry rule and a vote's voters.
`xa/epoch_gaps.rs` parses nothing: the request names the gap. The engine still names one format, that of ordered IDs, because the watermark is a rule of the protocol for any manager, and its key range is stored.
Request fields instead of these functions were rejected: they would change the wire format, and votes that are already stored would lack them.

## Terms

| Meaning | Term |
|---|---|
| A resolver has counted a vote, so its owner may no longer roll it back | Fence, as in the protocol |
| The decision that released a lock, for which the next holder's reply waits | Release sequence |
| A later session ends an earlier one's streams | Revoke |
| A mirror refuses earlier epochs; their node has been replaced | Promise; superseded |
| A read waits until the epoch is confirmed | Read barrier |
| A consistent view for reads | Snapshot |
| The checkpoint, segments and tables that a follower or a backup copies | File set. "Image" already means an old copy of a disk |
| The index's frozen memtables and tables at one moment | Layout. "Version" already means an entry's sequence number |
| The metrics of one scrape | Reading |

`is_counting` keeps its name, because the metrics and `xalog mirrors` show "counting". An archive's `base.snapshot` keeps its name, because it is stored. A virtual machine's or a volume's snapshot is its vendor's term.

## Unsafe code

Miri was not run: neither the installed nightly toolchain nor conda-forge has it. `scripts/check-memory-safety` runs the 63 tests of the index and platform crates under AddressSanitizer instead,
and found nothing. With evicted blocks freed at once instead of after their epoch, it reports a use after free. It checks neither aliasing rules nor data races.
The block cache now accepts only guards of its own collector. The other unsafe code in a node is system calls, prefetch instructions and jemalloc's controls.

## CI

It took 23 minutes on 32 cores, one step after another: the node was built twice, with different features, and 8 minutes went to test binaries that ran one at a time. Forty test files are now modules of three binaries,
and independent jobs run concurrently. The longest chain is the test build, 2 to 3 minutes, and then the scenarios, 4.4 minutes in that run. They stay limited to three large tests at a time, for their disk space.

The new total was not measured on an idle machine, nor on two cores. In one run at a load average of 60 to 180, the build took 336 s, the scenarios 604 s, and the mirror's models, then one job, 832 s.
That run also showed a livelock in a test: its retries of refused reads never yielded, and occupied both threads that the admitted reads needed.

## One meaning for each word

A model's design review found four words with three meanings each, and several metaphors. Documented commands, flags, metrics and wire fields keep their names, so `xalog admit-member`, `xalog_member_admitted` and `stop_objection` remain. Older journal entries use the old terms.

| Word | Now means only | The other meanings became |
|---|---|---|
| Admission | Flow control (`FlowControl`, the admission queue) | A voter is *recovered* (`is_recovered`, `RecoveryGrant`); an archive has a `StoreIdentityCheck` |
| Mark | The cleaner's mark and sweep, and the verb for setting a flag | A *one-sync* or *two-phase* vote (`has_participant_list`); a scan's `LiveOffsets` |
| Watermark | Nothing | `SequenceWaiter`; the *expiry threshold* of ordered IDs |
| Claim | The announcement of a `ProcessIdentity` | `KeyReservations`; segments and merges are *reserved* |

`inquiry.rs`, `Verdict`, objection, `Ability`, `StreamPresence`, `has_vacancy` and `Shared` became `participant_states.rs`, `Resolution`, blocker, `LeaderEligibility`, `StreamLiveness`, `has_free_voter_slot`, and `LogState` or `CoordinatorState`. The coordinator's former `Resolution` is `ResolutionTask`.

What is imperfect: "recovered" also describes a store after its replay. `StaleMark` and `XidClaims` keep their names, because their mechanisms are to be deleted. The Java client, the coordinator's models and `proto/one-sync-cases.txt` still say "marked".

## A second program for benchmarks and faults

The default build of `xalog` had 14,000 lines of load generators and fault injectors, some of which delete and damage stores. A Cargo feature omitted them, but also omitted `demo` and `cluster`, so production ran another build than the tests did. They are now the program `xalog-harness`, and `xalog` has one build.

| Question | Choice | Rejected without a trial |
|---|---|---|
| Flags and exit statuses of both programs | The crate `xalog-cli` | A library target of `xalog`, whose global allocator and commands every test would link |
| The launcher of `demo` and `cluster` | The crate `xalog-launcher`, which the tests use too | Keeping it in the harness, on which `xalog` would still depend |
| Which `xalog` the harness starts | The one beside it, or `--xalog-binary` | A `PATH` lookup, which could silently measure an installed release |
| Tests that need both programs | Both packages have a test target `local_clusters`, so one `--test` builds both | Cargo builds only a selected test's own binaries, so another name would run an outdated `xalog` |

The harness keeps jemalloc and its options, so that its load generators stay comparable with published figures. `xalog` now always has the coordinator's feature `testing`, one method with which the demo stops between a decision and its delivery.

## The coordinator's layers

Twelve files were one import circle. As in the engine, the cause was types that the shared state holds, declared beside the recovery code that uses that state: `FinishedIds`, `ResolutionTask`, `UnresolvedTransaction`, `ReleasableRanges` and `ScanTimes`. They moved down into `state/`.
Two circles between directories ended when `one_sync.rs` left `protocol/`, and when `flow_control.rs` and `stream_checks.rs` left `scheduling/`. `lib.rs` lists the layers. By the measure above, the largest circle is now 2: `key_queue.rs` and its private `shard.rs`. No check enforces the layers.
