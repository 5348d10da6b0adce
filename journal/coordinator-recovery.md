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
