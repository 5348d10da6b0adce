# Transaction managers with their default settings

## Problem

The crash tests changed the managers' settings. With the defaults, five ways to lose or split a booking appeared. The causes are in the sources of Atomikos 6.0.0 and Narayana 7.3.4:

| Symptom | Cause |
|---|---|
| `commit()` returns, and the row is absent | `CompositeTransactionImp.commit` swallows a hazard unless `throw_on_heuristic` is set. `CommitMessage` turns every other exception into a hazard, so no XA code avoids it |
| One JVM rolls back another's decided branch | `XARecoveryManager` selects XIDs with `startsWith(name)`, of any format. Narayana's default identifier is `1` in every JVM |
| A late node's branch is rolled back | A scan deletes every expired decision once the resources registered so far have succeeded |
| One node stops all recovery | `allOk = allOk && resource.recover(...)` |
| An inner write commits with the outer transaction | Narayana's `suspend` calls no resource, and `enlistResource` reports failure only by returning false |

Reading found three more of the same kind: a node omitted for one run, two JVMs with one explicit name, and Atomikos deleting decisions after 24 hours.

## Options

| Question | Option | Verdict |
|---|---|---|
| Whose branch is it? | Refuse default names | Kept, since it also protects other resource managers. Misses equal names and prefixes |
| | Match the whole name | Kept for branches of release 0.1. Misses equal names and a lost log |
| | A random log ID in each prepare's `coordinator_context` | Chosen: 33 bytes a prepare. A lost log now leaves branches in doubt instead of splitting bookings |
| When to check Atomikos | In the resource's constructor | Too early: properties can still be passed to `init()` |
| | In a `TransactionServicePlugin`, loaded as a service | Chosen. It runs before the log is opened and purged, also when no node is registered |
| A node is down | Return true from `recover` | Deletes that node's decisions |
| | Finish the scan inside the failing `recover` | Kept for other resource managers. Does not help when one of those fails first |
| | A scan thread for each node | Chosen. A silent node's timeouts then delay no other node |
| A reused session | Fail the outer branch at the next operation | Kept for unknown managers |
| | A stack of associations | Wrong: after the inner transaction times out, its next write reaches the outer one |
| | Choose the branch by `BasicAction.Current()` | Chosen |

## Freeing locks

The ID file is locked, and the context also has a run ID. A branch of the same log and another run, without a record, can therefore never be committed, and is rolled back at registration. Narayana needs two scans for that, 130 s apart, and Atomikos waits for `max_timeout`, 300 s.

Logged commits stay Narayana's job. Replaying them from the client would mean activating its records beside its own scan. Instead the first scan's backoff is 2 s, not 10, and a second scan follows for resources that are registered later.

Seconds from the new JVM's launch until no branch is in doubt, with default timers. Three runs each, on a 32-core VM at a load average of 66:

| Crash | Narayana | Atomikos |
|---|---|---|
| After the prepares | 2.3, 3.3, 3.7 | 3.2, 4.4, 3.7 |
| Between the commits | 6.4, 4.9, 5.6 | 4.0, 3.2, 3.6 |

Against the client of 890b57d, 24 of the new test cases fail. The three cases of `recoveryIgnoresTheBranchesOfAnotherLog` end with a half-applied booking.

## Wrong guesses

- The first node scan committed every logged decision at once, since commits are idempotent. It overtook the transaction's own thread, and `operatorRollbackAgainstTheDecisionIsReported` failed. Only decisions of earlier runs are now sent before they expire.
- The first version asked Atomikos's live log whether a record exists. `InMemoryRepository.close` clears the log, so a scan during shutdown could have rolled back a decided branch. Found by reading; the scan now checks that the service is still running after it has read the log.
