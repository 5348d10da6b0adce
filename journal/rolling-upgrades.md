# Rolling upgrades

## The problem

Every upgrade stopped all members of a group, and had no way back. There were two causes. The data plane's calls were encoded like metadata files, so the wire had the disk's version and allowed no new field. And a new binary rewrote the manifest before its first batch, which excluded the previous one at once.

The step from format 3 to 4 still does both, because the released binary speaks only the old wire format. This change is for the next step.

## The wire

Every call and reply is a protobuf message, in `grpc/codec.rs`. Batches, files, the checkpoint and the manifest are opaque bytes in the active format. A test fixes the bytes of an append.

Encoding and decoding an append and its reply took 629, 658 and 855 ns, against 421, 548 and 541 ns for the same fields as metadata files. These alternating runs had optimization level 1, on a shared 32-core machine, so they only rank. That cost is for each batch, which also waits for a sync, and the batch's bytes take the same path as before. Throughput was not measured.

## The active format

The manifest's version is the active format. `metadata_file::encode` and `BatchBuilder::finish` take a format as an argument, so no writer gets the binary's own by default. Head batches, cleaner output, checkpoints, manifests, identities, `log/group` and `log/install` use the log's. `log/replica` uses the membership's. A backup is a physical copy, and so has its store's. A new store has the newest format of the binary that creates it.

`control/upgrade.rs` raises it in two steps:

1. The leader refuses unless every member, learners included, answers with the same newest format. It stores a membership whose `required_format` is that. Each member writes `log/replica` with that version, so the previous binary no longer starts there.
2. `FORMAT_QUORUM`. An admitted write quorum shows that membership, which is the condition that ends a joint membership. `VERSION_CHECK` then gives it to every later leader. Only now does the leader rewrite its manifest, and write a batch. A follower rewrites its own before the first batch or snapshot of the new format.

`FORMAT_FENCE`: a binary stores no membership whose format it lacks, so it does not vote for its candidates either. A leader sends it no batch or file, does not let it join, and counts it as silent, which demotes it.

A single node skips step 1, because it has no state file.

| Fault | Result |
|---|---|
| The leader fails, and only it has stored step 1 | Its successor's membership has the old format, and replaces that one. No log has changed. The command repeats its request |
| It fails after a follower has stored step 1 | A successor with that membership takes step 2 by itself |
| A member goes back to the previous binary just after its last heartbeat | It is demoted, and `members` says why. The others finish |
| A machine returns with an old disk and the previous binary | The same. It is not admitted, so it elects nobody together with a member that missed step 1 |
| An old disk returns with the new binary | It catches up as usual |
| A snapshot is pinned before step 2, and its tip is read afterwards | Its manifest gets the format that the log has after the tip. No test forces this order |

## Options

These were decided by argument; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| The membership carries the decision | A log record, as first planned | Votes compare memberships, but the winner adopts its log afterwards. The previous binary could win, and then have to adopt batches that it cannot read |
| A write quorum ends step 1 | Every member | A member that dies during the step would block it, and an old disk needs the fence anyway |
| A binary without the format keeps running | It exits on such a heartbeat | Step 1 can still be undone, and the process still sends clients to the leader |
| One flat message for calls and one for replies | A message for each of 17 requests | The Rust enums stay, so no caller changed |
| The next release is this binary with a variable | A second build | That would nearly double CI's build time. The variable needs both a feature that only dev-dependencies enable, and debug assertions |

## Adding format 5

- Raise `FORMAT_VERSION`, and leave `MIN_ACTIVE_FORMAT` at 4. Keep each old encoder, and choose by `get_active_format`.
- Records, live lists and index tables have one encoding, so they take no format yet. Add the argument with the second encoding. A batch gets its format when it is written, which is no earlier than its records.
- Give the format its own value in `get_checksum_mask`, even if batches are otherwise unchanged. Followers learn of step 2 from that.
- The previous binary drops unknown protobuf fields when it stores or passes on a membership. Rely on a new field or kind only under the new format.
- Test with the real previous binary too. The test format shares all code with this one, so it cannot show an encoding that changed without a new format.

## Tests

The test format has other batch header checksums and file versions. A binary without it takes such a batch for a torn tail, which is the real hazard.

`tests/replication/upgrade.rs` replaces each of three members three times, under bookings and with 5,000 branches in doubt. Each member leads, cleans and writes a checkpoint after its restart. It then finalizes, and returns one machine to its old disk and binary. That takes about 15 s.

The control plane's seeded test has five fixed schedules and 100 random ones with an upgrade; 3,000 further ones passed. `model/upgrade.pml` checks both steps in Spin, for three voters, three epochs, restarts with either binary and one disk that is rolled back twice (248,276 states). It refutes the removal of each of seven rules. Its elections are atomic, and its voters do not change. The storage simulation has no upgrade.

| Mutation | Caught by |
|---|---|
| Step 2 does not wait for a quorum | One fixed schedule, and none of 100 random ones |
| A binary stores a format that it lacks | Two fixed schedules, and seed 4 |
| The leader sends batches to it | Two fixed schedules, and seed 30 |
| It counts as responsive | One fixed schedule |
| Head batches, cleaner output or checkpoints get the binary's format | The process test, each |
| A follower does not raise its manifest for a batch | Not by the process test, where a file transfer also brings the manifest. I had assumed that it would be. `tests/log/follower.rs` now has a test |

## With the real 0.3.0

`scripts/check-upgrade` runs a single node, a group of two and two of three, with TLS, 300 bookings/s from 0.3.0's coordinators, and ten branches in doubt on each store. It restarts every member with the new binary, the old one and the new one, lets each lead, and finalizes. In each mixed group it runs both releases' commands. It then audits the rows, and those of a restored cut of each format.

Both complete runs of a debug build passed; the first audited 35,638 bookings. An earlier one stopped at a mistake in the script, which expected the refusal of `finalize-upgrade` to name one particular member. The script has no access rules, learners, archive or JVM.

## Independent check

A model that wrote none of this followed the manual on real processes of a debug build, with throwaway scripts. Two Python clients recorded about 30 two-phase branches a second, left a tenth in doubt, and read earlier commits. Each of 16 runs ended by comparing the rows, a counter and the branches in doubt with that record, and with `verify` on each copy. Nothing was lost, and no answer was wrong.

| Promise | What ran |
|---|---|
| The previous binary runs until `finalize-upgrade` | One, two and three members were upgraded, downgraded and upgraded again, with checkpoints and cleaning. The previous binary restored the new one's backup, joined a group, and led it |
| The command needs every member on the new binary | It refused, and named the member, for a voter or learner on the previous binary, and for a paused follower |
| An interrupted command can be repeated | In groups of two and three, once the leader's `log/replica` changed: the leader was killed or paused, all were killed, or one got its old disk. Killed members first tried the previous binary. A single node was killed once its manifest changed |
| Afterwards, the previous binary is refused | `serve`, `backup`, `restore` and `add-member` named both formats. The data directory's checksums were unchanged, and the earlier backup was still restorable |
| An old disk does not count | With either binary, it elected nobody together with a follower that had been paused |
| Format 3 opens whole | A group and a backup of the released binary, with branches in doubt and the released Python client |

Two results were correct, but missing from the manual. `finalize-upgrade` exits with 0 if no member runs the new binary yet. And an old disk with the previous binary stops a group that needs its vote, until it is upgraded: one of two, or one of three whose leader restarted at the same time.

Power loss, TLS, five voters, fleet backups and heavy load were not tested.
