# One cut across a fleet

## Problem

Three per-node backups that started at the same moment restored to 21,108 slots sold, 21,115 billed and 21,119 shipped. A booking can vote and commit on one node between the instants at which two nodes' logs are pinned.

## Choosing the cut

| Option | Verdict |
|---|---|
| A barrier in the transaction manager, as Citus's restore points have in its coordinator | Narayana has none |
| Timestamps or epochs on requests | An external manager carries none from node to node, and clocks give no promise |
| No pause: compute a consistent cut from the copied logs | Needs each transaction's participants, which a JTA branch does not list |
| Hold every decision from before the first pin until after the last | Three round trips and each node's pin (a checkpoint read, and a header read for each new segment) are in the pause. Too weak for one-sync transactions; see below |
| **Hold votes, commits and releases at arrival; read only the log tip under the hold** | Chosen |

Only the last was built. Its steps are: pin every store; hold on every node; once all have answered, read each tip and end that node's hold. `commit_hold.rs` has the argument. A pin keeps all later head segments, so the hold contains no I/O. A node need not wait for the last tip, nor for requests that arrived earlier, nor for a sync: whatever those requests depend on was acknowledged, and so synced, before the instant at which all nodes held.

Two first guesses were wrong:

- *Holding decisions suffices.* A one-sync booking is acknowledged on its votes alone. It can then be missing from the cut while its client's next booking, on nodes that are cut later, is in it.
- *Releases need no hold.* A node that has resumed can acknowledge a commit, after which the coordinator releases the only evidence on a node whose tip is not read yet.

Each part was disabled in turn. The load test delays the backup's requests to one of four nodes by 50 ms.

| Disabled | Load test with audit | Direct test of the hold |
|---|---|---|
| The whole hold | Fails 5 of 5 | Fails 3 of 3 |
| Holding votes | Fails 5 of 5 | Fails 3 of 3 |
| Holding one-phase commits | Fails 3 of 3 | Fails 3 of 3 |
| Holding releases | Passes 3 of 3; the coordinator releases 200 ms or more behind | Fails 3 of 3 |

The load test fails either in its audit ("48 of their 50 rows") or earlier, when the restore finds a one-sync vote that names a later position than a sibling's backup has.

## Faults

| Event | Effect |
|---|---|
| The command dies or stalls | Each hold ends at its timeout, and a later `TakeCut` fails |
| A node restarts | The hold belongs to a lease, which the new process lacks |
| A node is replaced and keeps running | Its successor holds nothing. So a cut needs a mirror's confirmation after the tip is read; without that, the test accepted the old node's cut |
| A copy fails after other stores have finished | Each store's backup is replaced atomically, but 40 are not. A run therefore fills a hard-linked copy of the previous cut, and one rename of `fleet.json` publishes it |

## Deciding the branches in doubt

| Option | Verdict |
|---|---|
| Start the nodes, then run a resolver | A manager that connects first presumes abort for transactions that it has finished and forgotten |
| Open all restored stores in one process | Needs 80 TB on one machine |
| Ask the live nodes after the cut | The coordinator releases the evidence within a second |
| **Read the finished backups, and store the decisions in `fleet.json`** | Chosen. Each store restores by itself, and missing evidence shows at backup time. It costs two read-only openings of each backup |

The decisions are ordinary ones. As heuristic decisions, hundreds would wait for a `Forget` from a manager that no longer knows them. Escrow counters need nothing, since a commit computes the sum from the restored value.

An outcome that has expired looks like no branch. The retention flag does not tell, because it may have been removed since, so the manifest keeps the highest horizon. That is half a retention period early, as a margin for other nodes' clocks. The test of this failed in 7 of 24 runs at first: its `kill -9` undid the compaction that had discarded the outcome, and the backup rightly found the commit. It now writes a checkpoint first (24 of 24).

## One evidence rule

`infer_decision` now serves recovery, the one-sync resolver, restore and `xalog transaction`. `assessment.rs` only converts a store's answer. For a foreign XID, no record means no participant, and a released or possibly expired outcome means no answer. A rollback of an unknown XID counts as no record.

A lookup needs no new index: outcomes are keyed by format, global ID and qualifier, so one prefix scan finds all qualifiers. Narayana's printed form does not determine the qualifier, because `eis_name` may be a name, and PostgreSQL's `gid` has its own branch's. So only the global part is parsed. The forms were checked against Narayana's `XATxConverter` and pgjdbc's `RecoveredXid`.

## Runs

`xalog bench-backup`, on a 32-core VM with one disk that was compiling at the same time. They show that the audits pass, and do not measure the pause, which is the longest hold of any node.

| Build, load average | Nodes, bookings/s | Audits | Pause, ms |
|---|---|---|---|
| Development, 40 | 8, 3,000 | 8 of 8 | 1.2 to 9.7, median 4.0 |
| Optimized, 100 | 40, 6,000 offered | 3 of 3 | 53, 52, 45 |
