# Field updates: escrow on byte ranges of a row

## The problem

An exclusive lock lasts for a vote's sync and a round trip. [At full size](full-size.md), 40 groups saturated at 46,000 bookings/s with
40% of their cores idle, where uniform keys gave 103,000. [Counters](escrow.md) have no such limit, but an application then splits each
sailing into several keys.

A discrete-event simulation of the lock policy, fitted to earlier runs, ranked the candidates first. These are its bookings/s at a p99 of 10 ms, on
four stores with 1 ms between zones. Its tails were too short, so only the ratios count.

| Option | Zipf 0.7 | Zipf 0.99 | One sailing takes 20% | Why not |
|---|---|---|---|---|
| Exclusive locks | 11,500 | 530 | 560 | |
| Votes that queue behind the holder | 35,900 | 2,360 | 2,120 | Still one update for each round trip, and a new durable state |
| Blind writes in timestamp order | 170,000 | 170,000 | 159,000 | Spin found a history that is not strictly serializable |
| Batches in each client | 11,900 | 530 | 580 | Unrelated bookings fail together |
| **Field updates** | 170,000 | 170,000 | 159,000 | Chosen. The figures are the simulation's CPU limit |

Row versions with optimistic reads gave 0.8 to 1.1 times the rate of locking reads. Offsets are fixed, so the row's length is known at the vote, and no
parser can fail during a commit. With JSON or protobuf the node would depend on a schema.

## The rules

A Spin model of three transactions on two crashing stores failed without each of these. It is not in the repository: the storage simulation now checks
the rules on the engine itself.

| Rule | Without it | Planted bug |
|---|---|---|
| 1. A grant counts every undecided delta towards the bound | A yes vote cannot commit | `field-grant-ignores-undecided-deltas` |
| 2. It counts none away from the bound | The same | `field-grant-counts-deltas-away-from-bound` |
| 3. A condition fails only if it fails under every outcome | A false "sold out" | `counter-failure-ignores-holders` |
| 4. A commit applies its deltas to the row as it is then | Lost update | `counter-commit-uses-stale-value` |
| 5. It merges, appends and inserts under the row's mutex | Lost update | `threads-counter-unlocked-before-insert` |
| 6. The decision and the merged row are one record | A crash loses a committed write | `counter-missing-from-one-phase-commit` omits the row; none splits the record |
| 7. Writes to the same bytes that do not commute exclude each other | Stores order them differently | `field-overlapping-adds-commute`. There is no `set` |
| 8. A check holds its bytes until the decision | No serial order | `field-check-is-not-held` |
| 9. A read waits for the adds to its bytes | It sees half of a transaction | `field-holder-shares-with-whole-row-read`, `field-unlocked-read-does-not-wait` |
| 10. Recovery restores locks and reservations before it serves | Overselling | `counter-reservation-not-restored`, `field-check-lost-at-restart`, `field-reader-lost-at-restart` |
| 11, 12. An add returns no value, and a commit assigns no sequence number | No serial order | The protocol has neither |

The simulation reported each new `field-` bug within 40 seeds, in one build that selected the bug by a variable. It did not report a read that reveals an
unsynced add within 500 s of runs, so a directed test covers `sync-field-read-reveals-commit`.

Seed 200398 of the simulation showed a wrong guess. A `read_committed` read of a row of which its branch had only read fields took the shared lock, as it does
for every other key that the branch has locked. That delayed later adds, so such a read now takes no lock.

## Decisions

| Decision | Alternative, by argument | Reason |
|---|---|---|
| A fourth lock mode for branches that only read fields | They take the escrow mode, as first written into the protocol | Two reads would conflict, and a check in doubt would block every scan |
| Fields are part of the lock request, in the key's one queue | A second wait inside the row's state, as for bounds | Overlapping adds never drain, so a reader of `free_slots` would starve. A request passes the waiters that it does not conflict with |
| The key counts the holders of each distinct field | A comparison with each holder | A hot row has thousands of holders, and three or four fields |
| An `Increment` conflicts with every field | It is an add at offset 0, as first written | It can create its key, which a ranged read beyond its 8 bytes would not notice. A row's holders are now all of one kind, so counters keep their records and their recovery |
| A vote logs no copy of the row; after a restart, the commit reads it | A copy, as for counters | It would double an update's log bytes, and put a row into the checkpoint for each holder |
| That read is lazy | Recovery reads every held row | A failover would wait for cold reads, at a time at which no follower can repair a damaged row |
| A read of fields waits only for the sync of its own fields' commits | It waits for the row's version | A hot row's version is never durable, so each read of its tariff would cost a replicated sync |

The lazy read has a price: the commit fails while its row is unreadable. It writes a damaged row only once every copy is proven damaged. At first it did so
after any three failed reads, which [lost rows](bugs/commit-damages-unreadable-row.md).

## Contended rows

`crates/xalog-harness/examples/hot_rows.rs` runs 256 transactions in a closed loop under the retry helper. Each votes on one 400-byte row on each node,
sleeps 1 ms in place of a round trip, and commits; an audit follows. Single nodes on tmpfs and the client shared eight cores, without LTO. Runs took 2 s, so
they rank the options and no more. Cells are the commits/s of three alternating runs.

| Policy | One row, 90% whole-row reads | Zipf 0.99, 90% reads | Two rows, 90% reads | One row, 1% exclusive | Zipf 0.99, 1% exclusive | Two rows, 1% exclusive |
|---|---|---|---|---|---|---|
| `4f113357`, every update exclusive | 1,557; 1,588; 1,637 | 11,468; 12,075; 11,882 | 740; 631; 766 | 398; 381; 373 | 3,516; 3,605; 3,651 | 375; 361; 359 |
| Fields, first in, first out | 1,872; 1,678; 1,640 | 14,023; 11,260; 14,073 | 909; 833; 975 | 11,865; 11,002; 10,212 | 28,260; 20,692; 28,559 | 4,212; 4,029; 4,288 |
| Only longer waits | 2,188; 1,966; 2,172 | 15,539; 13,993; 14,294 | 882; 723; 741 | 11,312; 10,593; 11,499 | 28,111; 27,238; 28,125 | 4,734; 4,001; 3,459 |
| Only phases | 19,231; 14,607; 18,313 | 19,009; 13,316; 16,815 | 716; 464; 675 | 12,557; 11,236; 11,477 | 30,474; 21,998; 28,736 | 4,490; 3,604; 5,319 |
| Both | 20,080; 19,808; 19,171 | 23,051; 21,557; 18,205 | 1,019; 628; 501 | 12,094; 10,918; 11,293 | 31,386; 29,187; 25,900 | 3,704; 3,167; 2,587 |
| **Both, and no congestion from refused adds** | 20,142; 19,199; 19,802 | 18,881; 21,104; 21,698 | 1,094; 1,232; 1,181 | 12,811; 11,445; 12,584 | 28,403; 28,518; 27,834 | 3,548; 3,117; 3,487 |

With field updates alone, one row took 42,575; 41,447; 46,447 commits/s at a p99 below 10 ms, two rows 38,120; 36,803; 39,000, and Zipf 0.99
30,648; 30,220; 29,976. No transaction failed in any run. The three middle rows are from an earlier series than the others. The variants were switches in
one build, and each is the final code without one condition.

- **First in, first out erased the gain for readers.** Reads and adds arrive interleaved, so each turn served a few. In a phase, the first waiter takes every
  compatible waiter with it. Later arrivals queue behind those that remain, so nobody starves. With exclusive updates, phases changed nothing: 717 against 711,
  and 11,132 against 11,379, in one run each.
- **A phase ends with its slowest holder,** but a younger waiter timed out after one hold time, which is a 20th percentile. Seven more raised Zipf 0.99 by a
  quarter, and cut the p99 of one row's updates from 80-100 ms to 22. They cost two rows with exclusive writers a quarter.
- **Two hot rows in each transaction remain slow.** The transactions that read one row and add to the other deadlock the two nodes' phases, until a timeout. Phases at
  first made that slower than exclusive locks: refused adds counted as starved writers, for which the node tells clients to run fewer transactions. Only
  exclusive requests count now.
- **Exclusive writers saturate first.** Each needs the row drained, so one row took about 120 a second beside its adds, against 380 alone. In the closed loop their
  backlog then holds most tasks, at a p99 of 1.4 s, as with exclusive locks only. `xalog_whole_row_conflicts_total` shows it.

## Cost for other workloads

Not isolated. A build with field updates and that hour's other changes, to replies and the log writer among them, committed less than `4f113357` in 4 s of a saturated
single node on tmpfs. With `one-counter.toml` on 50,000 keys it had 0.90; 0.82; 1.00 of the commits, and without the counter 0.89; 0.95; 0.86. So counters have lost nothing
measurable by themselves. The larger `KeyLock` and the further steps of each lock request seemed a possible cause of the common tenth, but [release builds on an idle VM](zones-on-one-machine.md#a-single-node) did not reproduce it.

## A model tester's runs

All used real processes, with segments of 1 MiB where they ran for long. The first two checkers reported a falsified commit.

| Check | Size | Result |
|---|---|---|
| An exact model of every answer and every named holder, for one client with up to 20 branches in doubt on three rows. Every operation in any order, overlapping offsets, lengths of 7 to 4,097 bytes, both bounds, 64-bit extremes | 41,615 steps on single nodes and groups, with 102 kills, pauses, rebuilds, cleanings and power losses, which 331 branches spanned | No wrong value. [Wrong holders](bugs/unlocked-field-read-waits-for-other-fields.md) |
| Eight threads book in two phases on two groups, under kills, pauses and rebuilds | 2,653 bookings; 53 fleet snapshots, 2,413 commits of their feeds, 10 restored backups and 8 restored times of an archive, with transactions in doubt | Nothing lost, split or oversold |
| Ten processes wait on overlapping fields, rename their votes, and roll back running requests | 14,696 commits | Exact sums, also after a rebuild |
| `xalog-harness chaos --all-faults`, alone and with `--failover` | 160 faults, 9 of them a node's power loss | No violation |
| `jta-check --snapshots`, with both managers and PostgreSQL | 4,369 bookings | No violation |
| A full volume under 58 branches that each add to 100 rows of 4,096 bytes, and a restart | | All committed |
| A damaged row under a vote | One node, and two of three members | [A lost row](bugs/commit-damages-unreadable-row.md) |
| 1,200 branches in doubt with 60 random ranges each | | [A slow restart](bugs/distinct-fields-slow-restart.md) |
| Readers, scans and exclusive writers among 16 booking threads | 2 s each | None starved; the longest took 0.43 s |
| Format 5, with leaders of both releases in the middle of a transaction; 23 command lines, most with bad input | | Clear errors |

The chaos run's fields never overlap partly, because its checker treats each as a counter. Only the first and the third check, and the simulation, cover that.

## Not built

A prefetch of the held rows after a promotion. Their commits read them concurrently, and a hot row is read by its first update.
