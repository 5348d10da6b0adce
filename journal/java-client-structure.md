# The Java client's packages, and a seeded test of its commit

## Packages

The client was one package of 83 files, with `Call`, `NodeCall`, `NodeApi`, `Connection` and `NodeChannel` side by side. Java has no visibility between a package and the world, so a division must expose something.

| Option | Result |
|---|---|
| Public methods on `XalogClient`, `XalogFleet` and `XalogException`† | Users would see about 30 internal methods |
| A module that exports one package† | It has no effect on the class path, where most applications run |
| Internal counterparts, and one accessor class | Chosen. `Store` and `FleetCoordinator` have the state, `Failures` has the exceptions' factories, and `InternalAccess` connects them |

`XalogXaResource` and `FleetXaResource` stay in the API's package, because Narayana's log has their class names. `branch`, `commit`, `retry` and `xa` still depend on each other, and `transport` calls `SiblingResolver` after a fenced commit.

## A failed condition beside a conflict

`Retries` preferred a failed condition, but the exception had only the first failure. Now a condition replaces a retryable failure wherever the client has both.

Waiting for the other stores' responses after a conflict† would find more conditions, but not only true ones. The conflict has released that branch's locks, so a later check can fail against a state that the transaction's earlier reads contradict. So only the responses that have arrived count.

## The seeded test

The production commit path ran in no simulation. `SeededCommitTest` runs the real `FleetBranch`, `OneSyncCommit`, two resolvers and the releaser on one thread. Its stream runs the simulated clock from inside the request for which the owner would block, so the client's waits needed no change. The nodes are a model of `xalog.proto`, and the stream replaces `StoreStub`'s repetition of decisions.

200 seeds of 8 bookings take 3 s. They found no bug in the client. These planted ones failed:

| Bug | First seed |
|---|---|
| `rollback-not-awaited` | 1 |
| `failed-vote-ignored` | 3 |
| `context-lacks-voter` | 8 |
| `resolver-presumes-abort` | 47 |
| A node without fences, which is one of the tests | Within 0.1 s |

The first version lost up to 30% of the messages, independently, and missed the node without fences in 3,000 seeds: few transactions reached all their votes. Fewer losses, and an outage that starts at a vote, produce the race between the owner and a resolver.
