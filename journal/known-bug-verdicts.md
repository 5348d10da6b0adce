# Verdicts on the bugs that were known at 0.2.0

A model compiled these 94 entries from the journal, the manual and the history at a1a6512. Another, which wrote none of the fixes or tests, gave the verdicts by reading, and ran nothing for them. A model developer updated them after later fixes, and ran the loads of K41 and K42. "Fixed" and "open" follow the linked files, and the [README](../README.md#known-issues) lists what is open.

K77 to K88 are tests and limits that changed after a failure. Their verdicts say whether the change hid a fault. K79, K81, K82, K84, K87, K88 and part of K86 were judged without their commits, from the journal and the code.

| Entry | Description | Verdict | Reason or remainder | Files |
|---|---|---|---|---|
| K1 | An old disk rolls back a one-sync commit | Open and listed | | [1](bugs/k1-old-disk-rolls-back-one-sync-commit.md) |
| K2 | A damaged last batch is cut off | Open and listed | Fixed, unless the damage also takes the copy of the batch. | [1](bugs/k2-damaged-last-batch-is-cut.md) |
| K3 | An old unreplicated disk serves old rows | Fixed | Both clients now present a point. Without a client that remembers one, detection is impossible. | [1](bugs/k3-python-client-uses-old-disk.md), [2](bugs/k3-restarted-jvm-uses-old-disk.md) |
| K4 | A lost log rolls back a pending commit | Open and listed | Fixed in part. | [1](bugs/k4-lost-log-rolls-back-pending-commit.md) |
| K5 | A delayed fence overwrites a promise | Fixed | | [1](bugs/k5-delayed-fence.md) |
| K6 | A mirror's image with a torn batch passes | Fixed | It widens K37. | [1](bugs/k6-image-with-torn-batch.md) |
| K7 | A short acknowledged tail is discarded | Open and listed | Fixed for mirrors. | [1](bugs/k7-short-tail-is-discarded.md) |
| K8 | Split brain after a mirror's rollback | Open and listed | | [1](bugs/k8-mirror-rolled-back-to-replacement.md) |
| K9 | A dropped mirror is promoted | Open and listed | | [1](bugs/k9-dropped-mirror-is-promoted.md) |
| K10 | Two copies lose one record | Open and listed | Fixed unless every copy is rolled back. | [1](bugs/k10-two-copies-lose-a-record.md) |
| K11 | A memory snapshot stays admitted | Open and listed | | [1](bugs/k11-memory-snapshot-keeps-admission.md) |
| K12 | A damaged counter loses its sum | Fixed | A value that is damaged after cleaning has no second copy. | [1](bugs/k12-damaged-counter-loses-increments.md) |
| K13 | Copies of a decision log split a transaction | Open and listed | Fixed in part. | [1](bugs/k13-copies-of-a-decision-log.md) |
| K14 | A resolver commits after `xalog rollback` | Fixed | The command refuses without `--accept-split-risk`. | [1](bugs/k14-resolver-commits-after-operator-rollback.md) |
| K15 | An expired commit is reported as rolled back | Fixed | | [1](bugs/k15-expired-commit-reported-rolled-back.md) |
| K16 | Write skew with deferred locking | Fixed | A manager that asks for an early vote is outside the guarantee. | [1](bugs/k91-deferred-write-skew.md) |
| K17 | Unsafe JTA setups | Fixed | | [1](bugs/k17-assume-recovery-complete.md), [2](bugs/k17-unenlisted-data-source.md), [3](bugs/k3-restarted-jvm-uses-old-disk.md), [4](bugs/narayana-volatile-store-accepted.md) |
| K18 | `asyncPrepare` splits a booking | Fixed | | [1](bugs/k18-async-prepare-splits-booking.md) |
| K19 | Restoring one store splits transactions | Open and listed | The rollback of a released commit is fixed. | [1](bugs/k19-restoring-one-store-splits-transactions.md), [2](bugs/k19-resolve-rolls-back-released-commit.md) |
| K20 | Decisions that are not proven | Open and listed | Fixed in part. | [1](bugs/k20-unproven-decisions.md) |
| K21 | Unsafe file systems only cause a warning | Open and listed | Fixed, except for ext4 without a journal on loopback. | [1](bugs/k21-unsafe-file-system-only-warns.md) |
| K22 | `verify` passes an incomplete index | Breaks no promise | The runbook states both gaps of `verify`. Neither arose in a model tester's 360 combinations of a log and an index. | |
| K23 | Damage stays unnoticed | Fixed | For the cleaner and backups. A follower's scrub of its tables was not examined. | [1](bugs/k23-damaged-value-replaces-good-backup.md), [2](bugs/dead-value-blocks-restore.md) |
| K24 | Import overwrites updates and takes bad rows | Fixed | Import is not atomic and export is no snapshot, as documented. | [1](bugs/k24-resumed-import-overwrites-updates.md), [2](bugs/import-csv-number-unchecked.md) |
| K25 | Some scans are not one snapshot | Breaks no promise | The manual exempts `read_committed` and paged scans. | |
| K26 | An index repair fails at a damaged record | Open and listed | Fixed for point reads of rows that were written after that record. | [1](bugs/k26-repair-fails-at-dead-record.md) |
| K27 | An index repair needs free space | Fixed | | [1](bugs/k27-index-repair-needs-free-space.md) |
| K28 | Another process takes the reserve | Open and listed | | [1](bugs/k28-another-process-takes-the-reserve.md) |
| K29 | Decisions take the checkpoint's space | Fixed | | [1](bugs/k29-decisions-take-checkpoint-space.md) |
| K30 | A full btrfs volume stops decisions | Open and listed | | [1](bugs/k30-copy-on-write-volume-stops-decisions.md) |
| K31 | One member is down and another restarts | Open and listed | | [1](bugs/empty-member-blocks-election.md) |
| K32 | A full member cannot vote | Fixed | | [1](bugs/follower-cannot-use-its-reserve.md) |
| K33 | A restart during a replacement | Open and listed | Fixed for a restart of the retained follower. | [1](bugs/k33-restart-during-replacement.md) |
| K34 | A full only mirror stops the store | Open and listed | Fixed, unless the mirror's volume lacks inodes. | [1](bugs/k34-full-mirror-stops-store.md), [2](bugs/mirror-without-inodes-stops-store.md) |
| K35 | Damaged cleaner output is not repaired | Open and listed | Fixed for groups. | [1](bugs/k35-damaged-cleaner-output.md) |
| K36 | Requests wait while the only mirror is down | Breaks no promise | An acknowledgement needs a second copy. The node now reports `blocked`. | [1](bugs/stalled-sync-raises-no-alert.md) |
| K37 | A damaged last batch needs the operator | Open and listed | | [1](bugs/k37-damaged-last-batch-needs-operator.md) |
| K38 | Damage without a copy stops a start or backup | Breaks no promise | The promise is an error that names the file. The linked cases go further, and are open. | [1](bugs/k26-repair-fails-at-dead-record.md), [2](bugs/upgraded-dead-value-blocks-backups.md) |
| K39 | Decisions are refused during an index repair | Open and listed | Fixed for up to 512 waiting decisions. | [1](bugs/k39-repeated-decision-is-refused-during-repair.md) |
| K40 | A damaged checkpoint replays the whole log | Fixed | The loss of all of `index/` still needs a rebuild. | [1](bugs/k40-damaged-checkpoint-replays-whole-log.md) |
| K41 | A backlog outlasts a failover | Breaks no promise | It concerns speed. After 3 s at 25 times the load, four groups were back at their earlier latency within 12 s, and four nodes within 6 s, with no failed booking (one run each, without a failover). | |
| K42 | Overload does not end by itself | Breaks no promise | As K41. After 5 s at 100 times the load, the backlog shrank steadily, but outlasted the run of 50 s. | |
| K43 | One connection carries few cold branches | Breaks no promise | It concerns speed. | |
| K44 | Writers of the hottest keys starve | Open and listed | Two attempts made it worse. | [1](bugs/k44-hot-key-writers-starve.md) |
| K45 | Memory has no hard bound | Open and listed | | [1](bugs/memory-has-no-hard-bound.md) |
| K46 | Decisions wait for the receive pool | Fixed | | [1](bugs/streams-of-one-connection-deadlock.md) |
| K47 | Keys stay locked while a coordinator is down | Breaks no promise | Promise 1 forbids a node to decide alone. | |
| K48 | No space to copy a hard-linked head | Fixed | | [1](bugs/k48-no-space-to-copy-linked-head.md) |
| K49 | A backup fails after a restart or timeout | Breaks no promise | It reports the failure, under documented conditions. | |
| K50 | A client's pause rolls back active branches | Breaks no promise | It is documented, and active branches are not durable. | |
| K51 | Any certificate may use every row | Breaks no promise | That is the documented role; no access control by key is promised. | |
| K52 | Open connections keep their roles | Breaks no promise | A reload is documented to apply to new connections. | |
| K53 | A mirror's role is not checked | Fixed | | [1](bugs/k53-application-certificate-confirms.md) |
| K54 | No roles without TLS; plain `/metrics` | Breaks no promise | Both are documented, and listening beyond loopback needs TLS or a flag. | |
| K55 | Crafted keys slow the memtable | Fixed | | [1](bugs/crafted-keys-slow-the-memtable.md) |
| K56 | The audit log omits calls | Fixed | The missing arguments of admin calls were not examined. | [1](bugs/forget-needs-no-role.md) |
| K57 | One client marks a store stale | Fixed | For replicated stores. A single node cannot tell a copy's client from its own, and still marks itself. | [1](bugs/k57-client-of-copy-stops-original.md) |
| K58 | Large branches delay others | Breaks no promise | It concerns speed. | |
| K59 | Failover exceeds 0.5 s | Breaks no promise | It concerns speed. | |
| K60 | `OutcomeUnknown` for a commit | Fixed | A coordinator that reaches no participant has no proof, and still reports it. | [1](bugs/k60-proven-commit-reported-unknown.md) |
| K61 | The log exceeds 1.5 times the live data | Breaks no promise | The documented bound holds while the cleaner keeps up. | |
| K62 | A counter in doubt cannot be read | Breaks no promise | Promise 3 lets a conflicting read wait. | |
| K63 | Outcomes outlive their retention | Breaks no promise | The retention is a minimum. The times in `dump` were not examined. | |
| K64 | A repeated decision after a release | Breaks no promise | Promise 4 ends when the manager itself releases the outcome. | |
| K65 | Duplicates of a first `Execute` or an XID | Fixed | For the misreported commit and Java. The duplicate `Execute` breaks no promise. | [1](bugs/retry-after-unknown-commit.md), [2](bugs/k65-java-rollback-after-refused-vote.md), [3](bugs/k65-duplicate-first-execute.md) |
| K66 | Narayana keeps a finished record | Open and listed | | [1](bugs/k66-narayana-keeps-finished-record.md) |
| K67 | Exit status 8 without a complete copy; no downgrade | Breaks no promise | Status 8 is documented for an incomplete store, and no downgrade is promised. | |
| K68 | One commit gap of 955 ms | Breaks no promise | It concerns speed. It was seen on separate machines, and was not run again. | |
| K69 | A follower needed a snapshot | Breaks no promise | As K68. A snapshot is a documented way to catch up. | |
| K70 | 8,050 Narayana bookings failed in a failover run | Breaks no promise | A booking may fail during a failover, and that run was overloaded between its faults too. It was not run again. | |
| K71 | Lost capacity, and audits with `STALE_STORE` | Breaks no promise | As K68. The audits were refused because the script had replaced their store, which is the right answer. | |
| K72 | Identical transfer runs differ | Breaks no promise | As K68. | |
| K73 | Processes died of SIGHUP | Breaks no promise | xalog does not handle SIGHUP, so a closing terminal ends it as a crash does. No document says otherwise. | |
| K74 | A member exited with "the log is closed" | Fixed | 6f77c22 has a fix and a test. That run was not repeated, but `recordcheck` reports every unexpected exit, and saw none in its elections. | |
| K75 | `hot-keys` was slow in two runs | Breaks no promise | It concerns speed. It [did not repeat](measurements-0.2.0.md#hot-keys-and-restarts-at-6f77c22). | |
| K76 | Simulated index repairs did not end | Fixed | See K78. | [1](bugs/k27-index-repair-needs-free-space.md) |
| K77 | The simulation accepts a full mirror's missing tables | Breaks no promise | 0f486ec was too wide and could have hidden a missing sync. Since 95ec39c it applies only to a mirror that deleted tables on purpose. | |
| K78 | The simulation ends a full disk for a repair | Fixed | **87e5fe3 hid a fault,** K27. | [1](bugs/k27-index-repair-needs-free-space.md) |
| K79 | The simulation excuses a start with a reserve of one block | Breaks no promise | No fault hidden: a start needs two blocks, and the system was fixed for the seed that had two. | |
| K80 | The simulation accepts `OVERLOADED` after a stall | Breaks no promise | No fault seen: it needs injected faults and a record unconfirmed for 1 s, and ends 250 ms later. The node documents refusals after 2 s. 9c47081 keeps the total of 10 s. | |
| K81 | The group simulation may use `admit-member` | Open and listed | **It excuses two outages,** K31 and K33, which now have expected failures. A discard while the store is not redundant was not examined. | [1](bugs/empty-member-blocks-election.md), [2](bugs/k33-restart-during-replacement.md) |
| K82 | The bound on retries rose from 200 to 800 | Breaks no promise | The policy that promised one retry was removed. The test still requires every commit, but would miss 2.5 times the measured retries. | |
| K83 | Pipelined writes may be refused | Breaks no promise | No fault hidden: the refusal is documented. The tests require that it has no effect and that every write commits; 861c201 added a bounded pipeline that is never refused. | |
| K84 | Up to half of the index test's reads may be refused | Breaks no promise | The first bound had no basis, and the test allows no refusal after the repair. It would miss nearly three times the measured 10,120. | |
| K85 | Seven tests changed after they failed | Breaks no promise | No fault seen. 490d089 can pass without reaching its stall. 432e3b8 moves a refusal into the existing error path, beeb2c6 follows `retry_after_us`, 527c535 keeps its assertions, 86c0a31 also fixes the coordinator, and 71111c5 changes benchmarks. The expiry test was judged by its journal entry. | |
| K86 | Checkers changed after a report | Open and listed | **Repeating an `OVERLOADED` decision hid K39,** and b627878 changed only the manual. 19c77eb accepted a stale read until eb28624. `EIO` between a volume's shutdown and the kill is an artefact of the harness, as is the failure that killing first removed. | [1](bugs/k39-repeated-decision-is-refused-during-repair.md) |
| K87 | Limits that were documented instead of fixed | Open and listed | **Three were faults:** K1, K30 and K35. The other five concern speed or space. | [1](bugs/k1-old-disk-rolls-back-one-sync-commit.md), [2](bugs/k30-copy-on-write-volume-stops-decisions.md), [3](bugs/k35-damaged-cleaner-output.md) |
| K88 | Checks that miss their target | Open and listed | **The memory test missed six sources** that exceeded the sizing rule; K45 remains. The removed planted bug has a unit test, and directed tests inject `ENOMEM`. The repair's wait for a merge and the throttle tests were not examined. | [1](bugs/memory-has-no-hard-bound.md) |
| K89 | Gaps in the simulation and the checkers | Breaks no promise | It lists gaps in the tests. Model testers have since checked the clients, the coordinator, heuristics, releases, backups, stalled and full disks and crashes during a replacement on real processes. Miri was not run. | |
| K90 | Tests that need root; no upgrade check in CI | Breaks no promise | `scripts/test` says when it skips them. `.ci/run` still omits `scripts/check-upgrade`. | |
| K91 | Write skew with a late `FirstResource` | Fixed | | [1](bugs/k91-deferred-write-skew.md) |
| K92 | No retry after `UNKNOWN_XID` | Fixed | By reading: the Rust client counts it as retryable. | |
| K93 | A stalled disk takes 5 s to depose a leader | Fixed | The allocator counts its steps. | [1](bugs/k93-stalled-allocation-delays-failover.md) |
| K94 | CI on 2 cores; four unreviewed commits | Breaks no promise | It lists gaps in the tests. CI still has not run whole on 2 cores. Model testers have since read the replication code. | |
