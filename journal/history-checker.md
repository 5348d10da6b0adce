# Checking histories

## Problem

Tests that know the expected answer cover the interleavings that their author imagined. We needed to
judge arbitrary concurrent traffic under arbitrary faults, without borrowing the engine's logic, and
without false alarms, which would invite looser checks.

## Where to record

| Option | Why not, or why |
|---|---|
| In the application, as Jepsen does | It sees transactions, but promises 1, 3 and 4 are about branches. The coordinator's recovery traffic is invisible, and a killed coordinator takes its record with it. |
| In the node | Not independent, and a power loss drops the record's tail. |
| In a proxy, at the message level (chosen) | One lock gives a total order that is consistent with real time, for every client, dead or alive. A response that the proxy drops still counts as evidence. The same place injects message faults. |

The cost: one proxy process bounds the load. The runs use 500 to 3,000 transactions a second.

## How to order the versions of a key

List-append, as in Elle, makes every write a read-modify-write of a growing value. It cannot express a
delete, a blind write or a reinsertion, and those are what a log cleaner gets wrong. We use what strict
two-phase locking promises instead. A writer certainly holds its lock from the response to its write
until its decision is sent, those intervals must not overlap, and so they order the writers. A
one-phase commit has no such interval; it compares and swaps, which names its predecessor. An absent key
can match several versions, so a read gets only the two edges that hold for all of them.

The lock check turned out to be the sharper tool. A lost range lock was reported 50 times in a 22 s run
as `ConflictingLocks`, and never as a cycle, which needs a second transaction to close it.

## What it found

- **A committed transaction reported as rolled back**, 10 times in the first 13 s run. A copy of a
  one-phase commit won the race, and the coordinator took the original's `DUPLICATE_XID` for a failure.
- **An innocent reader named as the blocker**, in 3 of 47 short runs of a debug build on an overloaded
  machine, and in none of 584,000 conflicts of the long runs. The engine looks for the blocker after the
  timeout, and the writer had just finished. The test had deleted its history, so finding it again took
  six threads on shared cores and one contended node (2 of 9 runs). The test now keeps a failed history.
- **A retry storm**, from `xalog storm`. While a node was down, each retry of a booking that touched it
  still prepared and rolled back a branch on every healthy participant. Such a transaction now fails
  before it sends anything. The gain was not measured by itself.

## Where the checker or the harness was wrong

Each was replaced by a rule that is at least as strict, and the same history or seed was checked again.

| Report | Cause | Now |
|---|---|---|
| `SpuriousLockConflict`, 2 in the first run | A scan queued behind a writer was refused in the name of another scan. The check ignored lock modes and never matched two scans. | It requires conflicting modes, directly or through a writer in flight. A reader refused by a shared key lock alone, which used to pass, fails. |
| `WrongDecisionResponse`, 3 to 5 a run | Session fencing entered the API after the checker was written. | Requests carry their stream. The refusal is accepted only on a replaced stream, and is required there. |
| `DATA_CORRUPTED`, once | The harness sent SIGSTOP and then cut the volume. SIGSTOP reaches the other threads late, so the node saw its disk fail. | SIGKILL precedes the cut. |
| A run that never ended | A planted paging bug made a listing endless. | Every wait at the end of a run is bounded. |

The storm's second crash first came when the duplicating client had a third of its answers. By then the
coordinator had resolved 99% of the branches, so it tested almost nothing. It now comes with the
coordinator's first decisions, and the report says how many branches were still in doubt.

Restarting the storm's nodes forked the process that generates the load. `strace` showed 9 to 39 ms for
most of the 20 forks on a busy machine, during which the generator's page faults wait, and that counted
as the surviving nodes' latency. The storm now starts nodes through `posix_spawn` and `setpriv`.

## Can it fail?

Bugs planted one at a time in a scratch copy, each with one run of at most 40 faults:

| Bug | Reported as |
|---|---|
| Range locks are not restored | `ConflictingLocks` (50) |
| Shared locks are not restored | `ConflictingLocks` (67) |
| Responses do not wait for the sync | `PreparedBranchLost`, `CommittedWriteMissing`, `OutcomeLost`, `OutcomeChanged`, `ConflictingLocks` (9 in all) |
| The cleaner drops tombstones | `CommittedWriteMissing` (146), `WrongListing` (269), `LostUpdate`, `DependencyCycle` |
| A `Recover` page repeats its first branch | `WrongListing` (36) |
| The coordinator logs no commit and presumes abort | `PartialCommit`, `WrongResultReported` |
| `fdatasync` does nothing | A node refused to start after a power loss |

## The history checker

A proxy records each request before the node receives it and each response after the node has sent it, so the order of events needs no clock. The checker uses only those messages and the outcomes that coordinators report. No fault excuses a wrong answer.

| Violation | The history shows |
|---|---|
| `PreparedBranchLost`, `WrongListing` | A prepared branch is unknown, active, or not listed exactly once |
| `UnrequestedDecision`, `WrongRelease` | A prepare, decision or release without a request; a release while in doubt |
| `ActiveBranchSurvivedRestart` | A token from before a crash is accepted |
| `RolledBackWriteVisible`, `UndecidedWriteVisible`, `UnwrittenValue` | A read returns a value that is not committed |
| `CommittedWriteMissing` | A read returns a version older than an acknowledged commit |
| `ConflictingLocks`, `SpuriousLockConflict` | Conflicting accesses overlap; a refusal names no conflicting holder |
| `OutcomeChanged`, `OutcomeLost`, `WrongDecisionResponse` | Two outcomes, none after one, or a valid decision refused |
| `FencedRequestExecuted`, `RequestExecutedTwice` | A replaced session's request, or a duplicate, took effect |
| `PartialCommit`, `WrongResultReported`, `UnresolvedBranch` | Branches disagree with each other or with the reported result, or stay in doubt |
| `LostUpdate`, `OwnWriteMissing`, `DependencyCycle` | The transactions are not strictly serializable |
| `WrongCounterValue`, `BoundNotReserved`, `PrematureConditionFailure` | A counter is not the sum of its committed increments; a grant or a `CONDITION_FAILED` depends on an undecided one |
| `UnexpectedResponse`, `ProcessFailure`, `IncompleteAudit` | A malformed response, `STALE_STORE` or `DATA_CORRUPTED`; an exit, or 90 s of unavailability; a missed node or key |

Each has a test with a history that violates it.
