# A check of fences, access rules and forced removals

## Problem

The changes after `e8805506` touch the commit protocol in many places at once: fences for JTA's recovery, access rules, forced removals, repairs without a leader, request threads, incremental file sets and Java's own HTTP/2 channel. A model tester that had written none of them looked for lost, split, repeated and falsely reported bookings. It wrote three of the fixes below itself, so those have had no second reader.

## Findings

No run lost, split or repeated a booking within the [assumptions](../docs/guarantees.md#assumptions).

| Finding | Found by | Status |
|---|---|---|
| A fleet's commit that one store's fence had refused was [reported as a success](bugs/old-jta-log-races-with-commit.md) if a later store timed out. It needs an old copy of the decision log | Review, then a test | Fixed in `52eeef7a` |
| After a failover, [a revoked application could not decide its JTA branches](bugs/revoked-jta-branch-stays-locked.md), and another application could | Review, then a test | Fixed in `199ba313` |
| After an accepted loss, [another application's rollback got the branch's state](bugs/restored-store-shows-state-to-other-application.md) | A test of a restored backup | Fixed in `97621b35` |
| [A removed member kept the sole voter from starting](bugs/removed-peer-blocks-sole-voter.md) | The group simulation | Fixed in `0df666d6` |
| [Deleted claims count as live](bugs/deleted-claims-count-as-live.md) | The engine's tests under access rules | Fixed |
| `recordcheck` no longer compiled, because `go_package` renamed its generated package | Its build | Fixed in `6f27e52b` |

## Runs

All used the development build on a shared machine with a load average of 20 to over 90, so the counts are no throughput. The loop volumes' images were in memory.

`recordcheck` ran for 120 to 150 s with 10 workers. Cells give commits and faults. No run had an anomaly.

| Voters | Faults | `3e3b09f9` | `708e4020` |
|---|---|---|---|
| 2 and a learner | Membership changes, old disks, partitions, power losses after slow syncs | 25,016; 88 | 14,381; 59 |
| 3 | The same, with empty and damaged disks, freezes, resets and transfers | 18,144; 79 | 10,494; 49 |
| 3, with 48 workers and no think time | Power losses, pauses, resets and transfers | 68,893; 42 | 33,900; 28 |
| 5 | Membership changes, splits, empty and old disks, power losses | 18,486; 71 | 10,424; 43 |
| 2 and a learner | The new `force-removal`, with power losses of the survivor | 31,079; 60† | 20,221; 47 |
| 3 | The new `damage-every-copy` | 32,147; 46† | 16,036; 32 |

† On `20faf2c8` with the change of `199ba313`.

The JTA record check runs Narayana and Atomikos together, each with and without PostgreSQL. Every run had power losses, and none had a violation.

| Commit | Seed | Particulars | Faults | Committed bookings |
|---|---|---|---|---|
| `3e3b09f9` | 9101 | TLS and access rules; 24 revocations | 64 | 5,862 |
| `3e3b09f9` | 9104 | | 60 | 13,336 |
| `eaf16dcd` | 9106 | TLS and access rules; 12 revocations; the new channel | 84 | 20,592 |
| `703eb003` | 9107 | Four groups; `--watch` | 48 | 7,425 |
| `708e4020` | 9108 | TLS and access rules; 5 revocations | 65 | 18,516 |
| `708e4020` | 9109 | | 60 | 11,023 |

| Simulation | Commit | First seed | Schedules | Violations |
|---|---|---|---|---|
| `--group`, `--coordinated`, `--feed` | † | 77,000,000 | 3,024; 3,180; 3,024 | 0 |
| `--group` | `eaf16dcd` | 78,000,000 | 20,029 | 1, above |
| One node, `--coordinated`, `--snapshots`, `--group`, with names and owners | `97621b35` | 79,000,000 | 10,355; 20,280; 5,175; 3,032 | 0 |
| `--group` | `703eb003` | 80,000,000 | 12,032 | 0 |
| One node, `--coordinated`, `--group` | `708e4020` | 81,000,000 | 4,033; 10,140; 4,016 | 0 |

### Names and owners

The simulation has neither client names nor access rules. For the third row, a temporary change gave every request of `Engine::handle_request` a name of 120 bytes, and a subject of 200 with `decide_all`. That puts claims and owners through crashes, cleaning, failovers and backups, but checks no refusal. The engine's tests ran the same way: 240 of 244 passed, those of full volumes included. Of the others, one compares names, two compare the sizes of checkpoints and replays, and one found the open bug.

### An old copy of the decision log

A temporary fault copied a JVM's log during its votes, delayed its commits, paused it, and ran a second JVM on the copy. It is not in the record check, because it breaks an assumption, so other violations are expected.

The first version could not fail: a client without `unless_fenced` also split nothing in 40 faults, because recovery rolls back all siblings within milliseconds. The second delayed half of the orphans' rollbacks by 3 s.

| Client, 40 faults each | Committed bookings | Split between xalog's stores | Commits that a fence refused |
|---|---|---|---|
| Without `unless_fenced` | 35,886 | 2 | |
| `20faf2c8` | 34,564 | 0 | 10 |

In the second row, 7 bookings committed only in PostgreSQL, [as the manual warns](../docs/java-two-phase.md#the-decision-log). One of them was reported as committed, and the others as unknown.

## Settled by reading

| Suspicion | Result |
|---|---|
| A store in format 3 gets claims or names | No store writes format 3: `MIN_ACTIVE_FORMAT` is 4, and opening raises it |
| A refusal is taken for a missing vote | One without a state is no answer. One with `ROLLED_BACK` waits for that record's sync |
| Another application's resolver rolls back an unclaimed sibling | It may, like any resolver. That excludes the vote, so the transaction rolls back whole |
| A reader's orphan fences the only writer | That writer has no sibling, and commits despite the fence |
| An accepted loss refuses a fence without setting it | `UNLESS_VOTED` skips that check |
| A dropped wait of a stream stalls the next batch | Every other waiter starts a batch itself |
| An incremental file set trusts a segment of an earlier leader | A session's first one is complete, and a follower checks that it has each omitted segment |
| An idle successor is never found to be faster (`ac6e6e29`) | A leader's heartbeat has its current tip. The rule affects only transfers |

Not tested: an application that deliberately uses another's series on a store where it has no claim yet, which would give it that series. Forced removals during a membership change, and names that reach another member, have only their authors' tests and the simulation.
