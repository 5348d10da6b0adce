# A decision log for Narayana and Atomikos

## Problem

Both managers presume abort: no record means rollback, and so does a failed write of one. Model testers found thirteen ways in which that is wrong with the managers' own logs (the `narayana-*` and `atomikos-*` files in [bugs/](bugs/)). They break two rules: a record that was written stays, and a record whose write failed never appears.

## Options

| Option | Verdict |
|---|---|
| Drain transactions at shutdown | Removes one trigger of thirteen |
| Treat an empty record as undecided | A power loss leaves zeroed records too, and Atomikos has its own holes |
| Narayana's Artemis journal, with a lock | It kept its records in the testers' faults, but a record whose sync failed still commits later, it does nothing for Atomikos, and the log's ID would stay in a separate file |
| Repair Atomikos's log from outside | Its source also takes a failed open for an empty log, ignores short writes, and syncs no directory |
| One log of the client's own behind both managers' storage interfaces | Chosen. Both managers stay unmodified: one loads it as an `ObjectStoreAPI`, the other through an `OltpLogFactory` |

`DecisionLog` is a map in memory and a file of checksummed batches. One thread writes, so no caller's interrupt closes the channel, and concurrent commits share a sync. A batch starts on a new 4 KiB block, so a torn write cannot reach an earlier one. The first two blocks hold the synced length in turn, which [tells damage from a torn write](bugs/damaged-log-tail-drops-decisions.md). After a failed write the file is truncated and synced, or else rewritten, before the failure is reported. On a dead disk those callers wait: Atomikos turns every exception of its log into `RollbackException`, so there is no way to report an unknown outcome.

Removals are not awaited. A record that reappears only repeats a commit.

## When the log itself is old

Each start adds a random run ID to the log, and each prepare carries it. A lost log, or a copy from before that start, therefore does not claim the branch. A copy from the middle of the run does, so each prepare also lists the siblings that write, and `OrphanResolver` asks them before it rolls back.

| Question | Option | Verdict |
|---|---|---|
| A sibling's node is down | Roll back if the log is at least as long as it was at the prepare | Wrong for the first transaction after a copy of an idle log |
| | Recognize the file by its inode | A volume snapshot keeps the inode |
| | Wait | Chosen. After a JVM's crash, an undecided branch on a healthy node keeps its locks while its sibling's node is down. Logged commits do not wait |
| How to find siblings | `Admin.GetTransaction` on every node | Any node that is down would block every orphan |
| | Store IDs and qualifiers in the context | Chosen: about 100 bytes a sibling in each prepare |

"No sibling has committed" proves nothing alone: PostgreSQL keeps no outcome, and xalog's [can expire](bugs/orphan-ignores-expired-sibling.md), which leaves the orphan to an operator. So the log also holds [the transactions that it has seen begin](bugs/old-log-rolls-back-database-branch.md), and presumes a rollback for no other, in any resource manager.

## Upgrade

The first start copies the old log's records, and the old log ID as one run, in one batch. It then renames the ID file. The old records stay, because two JVMs could share Narayana's directory. If the ID file reappears, the old release has run again, and the import is repeated. The old release does not recognize the new contexts, so it leaves those branches alone, but it would roll back their PostgreSQL siblings: downgrade only with nothing in doubt.

## Results

`LoadProcess` booked from 64 threads on two nodes, half of the threads in PostgreSQL too. A node was down in every second round. After each restart, every thread's counters had to agree with each other and with what it had reported. No booking was split or lost:

| Fault | Rounds for each manager | Bookings under Narayana | Under Atomikos |
|---|---|---|---|
| SIGTERM | 100 | 67,047 | 55,237 |
| SIGKILL | 100 | 65,226 | 54,055 |
| Power loss of the log's ext4 volume | 20 | 14,234 | 9,935 |

Two earlier power-loss runs under Atomikos ended early, without a violation, because the volume could not be mounted again. Narayana was left with 115 to 269 [finished records](bugs/k66-narayana-keeps-finished-record.md) a run. `StopUnderLoadTest` is the short form, and `-Dxalog.stopCount` lengthens it.

## Wrong guesses

- That Narayana opens its store at the first transaction. The static initializer of `TxControl` can open it, so the settings check has to select the store before it reads anything from that class.
- That the old ID file is beside the records. It is one directory higher. The first import and its test shared that mistake, and only a run with the released client showed the undecided branches that stayed in doubt.
- That `getObjectStoreEnvironmentBean()` configures one store. It sets all three.
