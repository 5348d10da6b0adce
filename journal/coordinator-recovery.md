# Recovering with a decision log that may be old

Presumed abort reads "no commit record" as rollback. That is wrong for a log restored from a backup, and nothing in the log can say whether it is one. The requirement is that no branch is rolled back whose sibling has committed. `docs/coordinator.md` has the rule and its argument; this entry has the choices.

## Commits still in flight

Asking the siblings looked sufficient, and was not. The dead process may have a `Commit` in a node's socket buffer, for example behind a paused node. Recovery reads "prepared" everywhere, rolls back one branch, and the old commit then reaches the other. We found this on paper. The test `commit_in_flight_from_the_previous_process_cannot_split_the_transaction` holds the old bytes in a proxy, and split the transaction on its first run, before the fix existed.

| Option | Verdict |
|---|---|
| Wait, then ask again | A paused node outlasts any wait, and a storm must end within a second. |
| Roll back one branch at a time, and stop at a commit | The first rollback can still race with the second node's commit. |
| Commit on one designated node first | Safe, but a fourth serial sync in every booking. |
| Commit when all are prepared, and send rollbacks through one designated node | Safe without any log, but no longer presumed abort, and a rollback blocks while that node is down. |
| A fencing token on each `Commit`, checked for each branch | Safe. It needs a field in the hottest request and state in the engine. |
| **Fence the stream** | The handshake names the coordinator and its epoch. The node stops polling the requests of earlier epochs before it answers. |

Only the last was built. It costs one read lock, private to the stream, per request. It covers late prepares and rollbacks too, and it makes a `Recover` listing as good as a `GetBranch` answer. Memory suffices, since a dead process's connections do not survive a node's restart.

## What a released outcome proves

A sibling may answer `OUTCOME_RELEASED`. If a commit were released on each node as soon as that node acknowledged, the answer would prove nothing. So a commit is released nowhere until all have acknowledged, and the answer means "not committed". The first draft left read-only voters out of that rule; their released outcome would then have been taken as proof of a rollback.

The other direction is deliberately asymmetric. While a node is down, transactions that touch it are rolled back without end. If those waited for an acknowledgement too, the coordinator's table and the other nodes' ranges would grow with the outage. They are dropped at once, and the scan after the reconnection finds what remains.

Earlier epochs are the price. With one node down, a commit on another may be the only record of a lost decision, so the previous epoch's unreleased tail stays until every store has been scanned. That is about 400 ms of traffic per restart.

## One worker per store

A single recovery pass over all nodes would wait for the slowest. Instead each store has a queue of transaction IDs, and the transaction's table entry says what that store must be sent: a question, a commit or a rollback. The answer that completes an inquiry queues the decision for every sibling. A worker sends its whole queue before it reads a response.

## Epochs

A counter repeats when an old log is restored, and a random number has no order, which both the fence and the single released range need. The time in nanoseconds has both properties unless the clock goes back. Then the failure is loud: branches of a later epoch are left alone and reported.

## Mistakes

- `xalog resolve` first kept all outcomes for the operator to inspect. But `Recover` does not list active branches, so a killed coordinator's stayed locked for their 60 s timeout. Releasing the earlier epochs ends them, and `recover` now does that last.
- A one-phase commit took `DUPLICATE_XID` for a rollback. When the network duplicates the request, the copy may have committed.
- We planted eight bugs, one at a time: a decision sent before its sync (by the caller, and by recovery), a snapshot without undelivered commits, earlier epochs released before the scans, no wait for a sibling that is down, release on acknowledged participants, no scan after a reconnection, and only the first stream's history point in a handshake. The tests caught six. The last two now have tests that catch them.

## Identifiers

| Field | Bytes |
|---|---|
| `format_id` | 2019650610 (`xal2`). Recovery also handles 2019650663 (`xalg`), that of release 0.1.0 |
| `global_transaction_id` | Coordinator ID (8, random), epoch (8), sequence number (8), big-endian |
| `branch_qualifier` | Empty |
| `coordinator_context` | 1, then the first 8 bytes of each participant's store ID; at most 511 participants. Marked: 2, then those 8 bytes and a history point (two varints) for each |

Each `open` starts an epoch: 2^63 plus the Unix time in nanoseconds, or a random step above the logged epoch if the clock is behind it. A restored log therefore does not repeat an ID.

## The decision log

The log is in `decisions/` under the coordinator's directory, and uses the node's segments and group commit.

| Record | Content | Durable before |
|---|---|---|
| `Epochs` | Coordinator ID and its last 1,000 epochs | The last epoch's first XID |
| `Store` | Store ID and its latest endpoint | The store's first transaction |
| `Pins` | The store of each endpoint, and the endpoints that have not answered | The store's first transaction |
| `Commit` | Transaction, participants, and a history point that covers each vote | Any `Commit` request, unless it is marked |
| `Delivered` | Commits that need no resending, and points that cover every response; every 50 ms | |
| `Retired` | A store that is gone for good | |

Rollbacks are not logged. When a segment is full, the coordinator appends its stores and undelivered commits again and removes the older segments. If the log fails or its disk is full, new commits are rolled back.

## Recovery

Each node has its own recovery task. It scans with `Recover` after `open`, after each reconnection, after a refused release and every `recovery_interval`, and pipelines its requests. The periodic scan lists 250 branches every 4 ms or more, so that a long list does not delay transactions.

| A listed branch | Action |
|---|---|
| Has another manager's XID, or its transaction is running | None |
| Has a commit record | Commit, resent until acknowledged; after a restart, once the answers exclude a rollback by a copy of the log |
| Is of this epoch, and its transaction has ended | Rollback |
| Is marked and of an earlier epoch, without a commit record | As when a coordinator dies |
| Is not marked and of an earlier epoch, without a commit record | Ask the participants named in its context |
| Is of a later epoch | None; logged as an error and reported |

A branch that was still active when its coordinator died is rolled back by its node within 3 s. A lost connection, or a pause of the coordinator for more than 2 s, can do the same; the error is retryable.

### Asking the participants

The log may be an old copy, and nothing in it can tell. So a missing commit record never suffices for an earlier epoch. The first matching row decides:

| Answers | Decision |
|---|---|
| One has committed, not heuristically | Commit |
| One has no record, is active, or is rolled back (not heuristically), on a store that has lost nothing | Rollback |
| One has its outcome released, and a store that has lost nothing lists its branch after that | Rollback |
| One has not answered | Wait |
| One is released or has lost records, unless the log has the epoch and an intact store lists its branch | Wait for an operator |
| An operator has decided one | Rollback if any is rolled back, otherwise commit |
| The log lacks the epoch | Wait for an operator |
| Otherwise | Rollback |

`bugs/k19-resolve-rolls-back-released-commit.md`, `bugs/second-resolve-splits-commit.md` and `bugs/k4-lost-log-rolls-back-pending-commit.md` explain the conditions.

**Claim: whatever part of the log is lost, recovery never rolls back a branch whose sibling has committed.**

- *The evidence is sound.* A commit needs every participant's durable vote, so one without a vote, or rolled back, excludes it.
- *The evidence stays.* A committed transaction is released on no participant, not even a read-only one, until all have acknowledged. A released sibling beside a branch in doubt therefore means rollback. An earlier epoch is released only after every store in the log and every endpoint has been scanned in this epoch, [in an order that holds beside a live original](bugs/copy-releases-after-stale-scan.md), and then around the transactions found.
- *A sibling that is down* may be the one that committed, so recovery waits. Only that transaction's keys stay locked.
- *Commits still in flight.* Each stream opens with the coordinator's ID and epoch. The node fences the streams of earlier epochs before it answers, so an answer of "prepared" cannot be overtaken by the previous process's commit.
- *A crash midway, or two recoveries in a row.* Carrying out a decision only adds evidence for the same decision, and the next recovery reads it.
- *A changed endpoint list.* Contexts and commit records name stores by ID. A store that no endpoint serves counts as down.

The claim assumes that:

- One process at a time uses the coordinator's ID. The directory lock cannot see a copy.
- After restoring an old log, you return to the newer one only while every node is up.
- A node's disk is not rolled back together with the log.

A commit that is not marked, and that no participant has received, is lost if the log is replaced by a copy from its own epoch: it is rolled back everywhere. Its caller is therefore answered only after the first acknowledgement. If the clock is behind a lost epoch, nodes may refuse the new one; open the coordinator again once the clock has passed it.

## Releasing outcomes

Every `release_interval`, each node is sent the ranges between its unfinished transactions, up to the IDs of one interval ago. In steady state that is one range, from the start of the current epoch; each earlier epoch in the log is released once, as a range of its own (`bugs/slow-clock-hides-lost-run.md`). A stalled transaction splits the range only on its own participants. A node that is down holds back the commits that it has not acknowledged and, after a coordinator restart, the previous epoch's last two intervals; neither grows with traffic. `OUTCOME_RELEASED` counts as an acknowledgement. At low rates up to four intervals are skipped. When there are more than eight ranges, those of fewer than 500 IDs wait for 100 intervals, so that an overload does not become a storm of releases.

## Old, empty and exchanged node disks

Every handshake presents the store ID and the newest history point in the log or on any stream.

| The endpoint serves | Result |
|---|---|
| An old copy of its store | The node marks itself stale, and answers `STALE_STORE`. |
| A new store, or another endpoint's | It gets no request until the logged store is retired, or the endpoints are repinned. |
| A known store, at a new address | Accepted, unless its previous address is listed too. |

## Heuristic decisions

An operator's decision that matches the coordinator's is forgotten, with a warning. A contrary one means that the transaction is not atomic. It is logged as an error, returned to the caller as `TransactionError::Conflict`, and listed by `recover` and `xalog resolve` in every epoch. Repair the rows, then run `xalog forget`. If that happens while the coordinator is stopped, its next run reports a contradicted commit one last time.
