# XA error codes and recovery in the Java client

## Problem

XA lets a resource manager forget a finished branch, so its codes cannot say "already decided the other way", and each transaction manager reads them differently. A wrong code splits a transaction without any report. The table comes from the sources of Narayana 7.3.4 (`XAResourceRecord`) and Atomikos 6.0.0 (`XAResourceTransaction`, `XARecoveryManager`).

| Code from a two-phase commit | Narayana | Atomikos |
|---|---|---|
| `XAER_RMFAIL` | Keeps the decision and retries | Retries |
| `XAER_RMERR`, `XAER_PROTO`, `XA_RB*` | Records a heuristic rollback | Retries |
| `XAER_NOTA` | A hazard; success during recovery | Success |
| `XAER_INVAL` | A hazard | Success during recovery |
| `XA_HEURRB` | Reports it | Reports it |

The client has since [corrected Narayana's reading](bugs/narayana-reports-rollback-of-commit.md) of the codes that report no outcome.

## Choices

- Everything that leaves a branch in doubt is `XAER_RMFAIL`, a stale or corrupt store included.
- A contrary outcome is `XA_HEURRB` or `XA_HEURCOM`, whoever decided it. No other code makes both managers stop and report.
- Narayana sends no rollback after `XA_RB*` from a prepare. The client therefore rolls back itself, and reports an unanswered prepare as `XA_RBCOMMFAIL` only once the node has confirmed the rollback.
- A decision is resent for the request timeout before it fails. Narayana's recovery runs every two minutes by default, which would hold a branch's locks long after a node's restart.
- After `DUPLICATE_XID`, the manager's rollback is not sent. It would roll back the branch that owns the XID, which may be prepared.
- `isSameRM` uses the configuration alone. Narayana turns an exception from it into a `FatalError`, and Atomikos calls it under a global lock.

## A crash between two commits

After the JVM dies between two commits, Narayana's log names a branch that `recover` no longer lists. It finds no resource for that branch and keeps the record for ever.

| Option | Result |
|---|---|
| Do nothing | In the crash test 3 of the 9 transactions stayed in the log |
| `xaAssumeRecoveryComplete` | Not tried: it also assumes completion when the node is merely down, and the branch is later rolled back as an orphan |
| A JNDI name for each resource | Not tried: it needs a record wrapping plugin, which standalone Narayana lacks |
| A serializable resource | Narayana stores it and repeats the commit, which xalog answers from its recorded outcome. 1 of 9 stays, the one whose PostgreSQL branch had committed |

The resource is serializable, at 1.3% of the JVM's CPU samples under load. It stores the store ID and no address or credentials, and finds an open client of that store when it is called. Until one exists it answers `XAER_RMFAIL`.

## Testing each step without wrappers

A wrapper that pauses a resource would hide its serializability from Narayana and its class from Atomikos. The crash tests instead enlist a third participant that blocks in its own prepare or commit; its position in the enlistment order selects the step. One JVM holds nine transactions at once (three steps, three pairs of participants), so each manager needs three kills instead of 27.
