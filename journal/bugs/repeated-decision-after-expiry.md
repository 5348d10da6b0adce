# A decision that is repeated after its outcome has expired gets `UNKNOWN_XID`

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Promise 4 ends at a release or an expiry. JTA two-phase users must set `--outcome-retention`, or keep 16 GB a day. A later repeated commit gets `UNKNOWN_XID`, and time during which clients are cut off counts. An upgraded store reports some rollbacks as unknown. [docs/deployment.md](../../docs/deployment.md), [journal/bugs/outcomes-expire-while-nothing-is-served.md](../../journal/bugs/outcomes-expire-while-nothing-is-served.md), [journal/bugs/upgrade-hides-rollbacks.md](../../journal/bugs/upgrade-hides-rollbacks.md).

Observed for the upgrade, otherwise inferred by reading. No test.
