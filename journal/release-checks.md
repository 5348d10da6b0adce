# The checks before release 0.3.0

Three checks are too slow for CI: upgrades from the released binaries, the planted bugs, and the reproduction scripts of earlier bugs. A model that wrote none of the product's changes ran them twice, on a 32-core machine that other work kept at a load average of 40 to 230. [Changed tests](changed-tests.md#flaky-tests-before-030) has the flaky tests.

## The final code

These ran on 87f33218, which has the released product code.

| Check | Result |
|---|---|
| `scripts/check-upgrade` from format 3 and 0.2.0, and its first two checks from 0.1.0 | Pass in their first run, with a debug build. The crashes left 934, 2,206 and 1,310 branches in doubt |
| The Java client's decision logs of format 3 | Four of four cases pass |
| `scripts/check-planted-bugs`, in seven shards | 182 of 182 caught, in 25 minutes |
| The unpatched simulation, from seed 0 | No violation in 50,289 schedules of a node, 20,016 of a group, 20,160 coordinated ones, 20,175 with snapshots and 10,016 with a feed. As many from seed 100,000 had passed on 29e6b010 |
| 117 reproduction scripts, adapted as below | None shows its bug. `stalled-catch-up-fills-leader` again found its load too slow for a verdict, and passed on reserved cores |

## The first run

| Check | Code | Result |
|---|---|---|
| `scripts/check-upgrade` from format 3 (0d4ad8fc) | 5c129a9e | Passes in its second run. In the first, a slow leader handed over during the fleet backup, which fails it as documented |
| The same from 0.2.0 (a1a6512) | 5c129a9e | Passes |
| Its first two checks from 0.1.0 (890b57d), which has no groups or fleet backups | 5c129a9e | Pass |
| `scripts/check-planted-bugs`, in five shards | 13206ffc | 181 of 182 caught, in 32 minutes |
| 117 reproduction scripts | 0c0c2340's binary, 5c129a9e's clients | None shows its bug. 94 pass unchanged at once, and 23 needed a change or another run |

### Upgrades

Each run has four stores: a node, a node with one mirror, and two with two mirrors, which become groups before the upgrade in the last check. Every store has ten stalled branches in doubt.

| From | Restored from a store's backup | In doubt after a crash, then resolved from the old decision logs | Audited bookings of an upgrade under load |
|---|---|---|---|
| Format 3 | 20,725 rows, 102 in doubt | 1,973 | 89,101 |
| 0.2.0 | 20,546 rows, 21 in doubt | 1,864 | 69,303 |
| 0.1.0 | 20,699 rows, 42 in doubt | 1,706 | - |

`check-upgrade` runs no JVM, so a separate script killed a JVM and three nodes of 0d4ad8fc with one booking in doubt, and restarted all as the new release, without recompiling the application. Under both managers, a logged commit was delivered, an undecided booking was rolled back, and the next one committed. It had no database branch.

### Planted bugs

- `group-unsynced-leader-counts` survived over 16,000 group schedules, and was then stopped. It needs the leader's power loss before its sync, and an election without the one follower that has the batch. The directed test `one_follower_commits_nothing_without_the_leader` catches it, so the patch is now of that kind.
- `staged-file-name-not-synced` needed 37,773 of its 50,000 schedules, so any change of the schedules could have let it survive. A test of the log now catches it.
- All other patches that the simulation caught needed at most 1,009 seeds.

### Reproduction scripts

Of the 143 scripts that passed at 0d4ad8fc, 26 need mirror mode. They are not part of this repository. The version in their Maven files was raised to 0.3.0.

| Scripts | First result | Class |
|---|---|---|
| 17 under Narayana and Atomikos | They do not compile: they use `AtomikosResource`, and depend only on the starter | A deliberate change, whose step the changelog lacked. They pass with `xalog-atomikos` |
| `fleet-restore-mixes-cuts` | It waits for `xalog status` of one restored store, which exits with 4 until the fleet's check | The same. It passes when it waits for a read |
| `snapshot-shortens-follower-log` | It waits for a log message that was renamed | Stale |
| `replacement-halves-service` | The same, and it requires `replace-member` to fail after another follower's death, which now succeeds | Stale. Its check of stalled reads is unchanged |
| `stalled-index-volume-keeps-leader`, `stalled-catch-up-fills-leader`, `checkpoint-exhausts-reserve-and-decisions-hang` | A write of the setup failed, or the script found its load too slow to give a verdict | The machine's load. They pass unchanged, the last two on reserved cores |

## Atomikos's import after a downgrade stays

`hasDecisionToImport` and `IMPORTED_KEY_PREFIX` looked like support for old programs, but they protect data. The manual of format 3 allows a downgrade of the client and promises that the next upgrade imports its decisions. Such a directory can hold [a commit that only `tmlog` has](bugs/atomikos-second-upgrade-rolls-back-commit.md), with no ID file to show it. A refusal would need the same detection, and the prefix keeps a delivered decision from being found again.
