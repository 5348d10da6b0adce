# The Java client supports a short list of pools and databases

## The problem

The client worked around seven defects of other products, all of which reproduce without xalog. Its guards inspected call stacks (`DbcpCalls`, `ObservedXid`), searched up to 1,000 objects by reflection in each commit, and wrote three final fields of Narayana. Each guard left cases open. `TimeoutCheck` also turned off Narayana's rollback at a timeout, so any stuck thread kept its database locks.

## Which pool survives Narayana's timeout?

The guess was Agroal 3.2, which had passed every scripted order of statement and timeout. It was wrong. A race test rolls each transaction back from a second thread after a random delay, as the reaper does, and then compares PostgreSQL's rows with what the callers were told. Each row is one run on a busy machine, with pgjdbc 42.7.15.

| Configuration | Rollbacks | Of those, with a committed row |
|---|---|---|
| Agroal 2.8, no xalog class | 1,639 | 112 |
| Agroal 3.2, no xalog class | 9,443 | 10 |
| Agroal 3.2, and the reaper closes the connection first | 10,000 | 2 |
| That, and the enlistment holds the transaction's status lock | 20,000 | 0 |
| The same with `setRollbackOnly` instead of the rollback | 20,000 | 0 |

The first two rows came from a separate program with uniform delays of up to 1.5 ms, and the others from `RollbackRace`. By reading, there are two races:

- A statement that has passed the pool's checks runs after the reaper's `ROLLBACK`, in auto-commit mode. Closing the physical connection before the rollback excludes that. It also protects an application that enlists the driver's resource itself, and ends a statement that waits for a lock.
- Agroal registers its completion listener before it enlists. If the enlistment then fails, both the borrower and the listener return the connection, and two transactions can get it. `AgroalIntegration` holds Narayana's own lock across both steps. That also replaced the guard that cleared Agroal's entry after a failed enlistment.

## The decision

Support PostgreSQL with Agroal 3.2 under Narayana, with Atomikos's pool, or without a pool. Refuse what a deleted guard protected:

| Deleted | Refused | Recognized by |
|---|---|---|
| `TimeoutCheck` | Agroal before 3.2; other drivers without a supported pool | Maven's `pom.properties`; the resource is an `XAConnection` |
| `DbcpCalls`, `DbcpListeners` | DBCP | Its listener on pgjdbc's connection |
| The modifier check | `TransactionalDriver` | The parameters of its enlistment |
| Withholding the timeout from resources | Derby, and H2 with it | The package name |
| The object search, `ObservedXid` | Dynamic proxies | The class |

Atomikos has no event for an enlistment, but it calls `usesXAResource` on every registered resource. Its check of `suspend()` no longer asks for its caller: it suspends and resumes each branch as a trial.

## Options that lost

- **Refusing every unknown resource** would also refuse message brokers. So a hand-written wrapper that hides pgjdbc in anything but an `XAResource` field was neither checked nor refused. That [split bookings, and was reversed](java-accepted-resources.md).
- **Refusing the direct enlistment of pgjdbc** would break programs for which closing the connection suffices.
- **Refusing DBCP on the class path** would refuse every application in Tomcat.
- **Dropping `xalog-jdbc-guards`:** both adapters need its three classes, and `xalog-client` uses no reflection.
- **Refusing an Atomikos log that a downgrade has extended,** instead of importing it again: the detection is all of that code, so a refusal is no smaller.

`ShutdownCheck`, `BranchResources` and `EntityManagerFactoryCheck` stay. They inspect no stack, and protect products that are supported.
