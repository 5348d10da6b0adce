# Follower confirmation

## Problem

With a leader in each zone, two thirds of a booking's branches go to another zone. Each then crossed between zones twice: to the leader, and from there to a
follower. The physical limit is one crossing, because the client's own zone has a member. The [roofline program](fleet-benchmark.md) reaches it.

| Option | Result |
|---|---|
| **The leader answers after its own sync, and the client has its near follower confirm that** | Below |
| Reads that only the vote confirms† | A replaced leader would give stale values to the application's code, which breaks promise 5. It gains nothing on a hot row |
| Follower reads† | A read index costs the same crossing. The standby has no locks, and replays a tail that may not be committed |
| Leases† | A promise would depend on clocks |
| No ordinary reply after a provisional one† | A spike cost 16 to 17% more CPU time instead of 22 to 30%. But a slow follower would need a timeout, and history points would not advance |

† Argued or spiked, and not built.

## Rules

The token is the epoch, a sequence number and process IDs. The follower evaluates no membership. Each rule has a mutation in `group.pml`, which the search refutes.

| The leader issues a token only if | Mutation | Planted bug |
|---|---|---|
| It has synced the reply's record. A read waits too, because it may show an unsynced commit | `TOKEN_LEADER_SYNC` | `directed-token-before-leader-sync` |
| It has not stepped down, checked after the request's arrival | `TOKEN_LEADERSHIP` | `directed-token-after-step-down` |
| It may acknowledge, which a growing sole voter may not | `TOKEN_SERVING` | |
| Each named process is recovered | `TOKEN_RECOVERY` | `directed-token-of-unrecovered-follower` |
| It forms a write quorum with each, on both sides of a joint membership | `TOKEN_QUORUM`, `TOKEN_OLD_SIDE`, `TOKEN_NEW_SIDE` | `directed-token-without-quorum` |
| That is its own membership, read after the sync | `TOKEN_LEADER_MEMBERSHIP` | |

| The follower confirms only if | Mutation | Planted bug |
|---|---|---|
| The token names its process. Its own recovery would not do: a copied directory's process may not have heard that it is replaced | `CHECK_PROCESS` | `directed-token-of-any-process` |
| Its promise equals the epoch now, so no confirmation is cached | `CHECK_READ_PROMISE`, `CHECK_WRITE_PROMISE` | `directed-token-after-later-promise` |
| Its synced tip has that epoch, and at least that sequence | `CHECK_TIP_EPOCH`, `CHECK_SEQUENCE` | `group-token-without-record` |

A member's recovery and the end of a joint membership must keep using the leader's *sent* tip. With the confirmed one, both lose a vote
(`UNCONFIRMED_RECOVERY_TIP`, `UNCONFIRMED_RETAINED_TIP`). Two rules are not modelled: both members check the VM's generation, as they do for each other's
calls, and tokens need format 6.

The simulation's confirming clients take tokens from every leader, also a deposed one, and present each to every process, at once and up to 3 s later. No
successor may lack a confirmed record, and no read may be confirmed after a successor has served. They send no request, so recorded seeds keep their schedules.

## The durable sequence is no longer the limit of what clients know

The leader's synced sequence is. These are all readers of the durable one:

| Reader | Consequence |
|---|---|
| `GetStoreInfo` and conditional rollbacks, which compare a history point with it | A point from a token would mark a healthy store stale. So a provisional response has no position |
| A follower's subscription that starts at the present | **Changed:** it waits until the synced sequence is durable, because a lagging follower can confirm its round (`directed-present-before-confirmed-record`) |
| A leader's subscription, the archiver, `GetTransaction` | They already wait for the end of the log |
| Reads of values that may be unsynced, retention, status | A lower sequence only reads memory first, retains longer or reports less |
| The clients' failure detectors | They ignore provisional responses, which a partitioned leader also sends |
| A manager's decision record | Its history point may precede a confirmed vote, as a one-sync commit's always does. The next write of the log covers the vote |

The last row narrows one check. If the manager crashes in between, and then the whole store is replaced with a copy from before the vote, its log does not
reveal that copy. To close that, a node would compare points with its synced sequence, and a client would advance its point after the confirmation. That is
not modelled, and a mistake there marks a healthy store stale.

## Structure

- A provisional reply is a copy in a queue of its own. Two cursors in the [reply queue](reply-queue.md) would save the copy, but every stream would run that code.
- A stream turns it on with a `GetStoreInfo`, so no other request carries a flag.
- A follower answers one stream's tokens in order. That needs no IDs, and limits its waiters to one for each stream.
- Clients use the shortest round trip ever seen on a connection. A moving average would turn the option on under load, just when CPU time is short.
- A client in the leader's zone opens no further connection, because the leader's round trip alone rules out a gain.

## Measurements

All are of `benchmarks/fleet` on one machine, with four groups of three, TLS and three JVMs, at `7701b79b`. They last 8 s, so they rank options and no more.
The control is the same build with `-Dxalog.followerConfirmation=off`. Every audit passed.

**Crossings** are p50 divided by the round trip between zones, so they include about 5 ms of other work. Each is one run at 60 uniform bookings/s, on a busy
machine with its data in memory.

| A booking | Goal | Off, at 60 ms | Auto, at 20 ms | Auto, at 60 ms |
|---|---|---|---|---|
| One phase | 1 | 2.1 | 1.3 | 1.1‡ |
| One phase, reading first | 2 | 4.3 | 2.4 | 2.2‡ |
| Two phases | 2 | 4.2 | 2.5 | 2.4 |
| Two phases, reading first | 3 | 6.3 | 3.5 | 3.3 |

‡ The third run, in which no thread waited for a core. Two earlier ones gave 2.7 and 1.6, and 3.2 twice, while other work kept one or two threads of each
leader waiting.

**With 1 ms between zones,** at 1,000 one-phase bookings/s on 16 cores of an AMD EPYC VM without LTO, where an idle sync took 0.4 to 0.9 ms. Off and auto
alternated. The VM's host was overloaded in the first two rounds, whose syncs took up to 5 ms, so only the third compares the options.

| Round | Seconds that the VM's CPUs waited for the host | Blind, p50 in ms: off; auto | Reading first: off; auto |
|---|---|---|---|
| 1 | 1,259 | 29.8; 34.0 | 66.6; 62.7 |
| 2 | 565 | 11.9; 5.73 | 23.8; 10.6 |
| 3 | 3 | **5.18; 4.08** | **9.54; 7.07** |

The aim was a quarter less. Reading first, p50 fell by 26%, and p99 from 20.1 to 16.5 ms. Blind, p50 fell by 21%, and p99 from 11.0 to 8.4 ms. That is the whole
crossing of 1 ms, and it misses the aim because the other 3 ms are a sync and computation.

A second series, of 500 blind bookings/s on 8 cores of a busy machine, gave 36.4, 8.10 and 4.70 ms off, and 10.8 and 3.68 ms on auto. Only the last two runs had
equal syncs, of 0.37 ms, and they differ by 22%.

**CPU time** for a booking rose from 4,655 to 4,812 µs blind (3%), and from 4,951 to 5,564 µs reading first (12%), in round 3. In the runs at 60 ms it rose by 10
to 20%. A saturated fleet was not measured. Clients do not turn the option off when CPU time is short, so use `off` there.

## Checks

| Check | Result |
|---|---|
| `group.pml` | All 15 mutations are refuted, in 2 minutes of one core. The bounds of `check large` have passed only with an earlier copy of the model |
| The simulation | 100 group seeds and 8 directed tests pass, and all 8 planted bugs are caught |
| `jta-check --follower-confirmation=on`, two rounds with snapshots, and two with access rules | No violation in 27,730 attempts. On loopback the ordinary response often comes first |
| The Rust client and coordinator, forced on, while leaders and followers are killed | Each booking commits once. `xalog-harness chaos` does not cover it, because its proxy hides the members |

## Independent test

A model tester used the protocol from a client of its own, on real processes, for about 10 minutes with several groups at once. It found no defect. Proxies
delayed the followers' acknowledgements by 30 or 80 ms, so that tokens arrived first. Clients stayed with deposed leaders, presented every token to every
member, and sent their latest history point on each new stream.

The groups had two, three and five voters. The 221 faults were leaders that were paused, killed or cut off from their followers only, lost acknowledgements, a
lagging follower, old and empty disks, demotions, removals, additions and handovers.

| Check | Count | Violations | Control: provisional responses used without confirmation |
|---|---|---|---|
| Acknowledged votes and commits exist at the end | 28,020, of which a follower confirmed 23,555 | 0 | 169 lost |
| A confirmed read has every commit that was acknowledged before it | 32,755 | 0 | 1,558 stale |
| A snapshot or backup right after a confirmed commit has it | 783 and 78 | 0 | |
| A subscription from the present, on any member, starts after it | 1,403 | 0 | |

No store was marked stale. Members of 4f113357 and a store before `finalize-upgrade` issued no token. A group of five issued some only during its start.

The first reader's control found no stale read: it waited for each answer, so a deposed leader got no read after its successor's first commit. Only the 15,609
confirmed reads of the pipelined reader can have met that case.

`jta-check --follower-confirmation=on --snapshots` had no violation in two runs with 65 faults and 24,810 committed bookings, one of them with TLS and access
rules. A third run ended without a verdict, because a paused JVM exited when the tester's shell did. A paused member got SIGHUP at such a moment too, so
that is the probable cause; the same seed passed in a shell that stayed open. Four runs of the tester's client have no final audit, because their faults
need an operator: an empty disk in a group of two, or beside other crashed members.

The Rust client was only read. Power losses and the automatic choice of a follower were not tested.
