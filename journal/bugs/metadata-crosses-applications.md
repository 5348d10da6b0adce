# Under access rules, an application sees the XIDs and contexts of the others

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Metadata crosses applications. `Recover` lists every branch's XID, coordinator context and heuristic reason to every application, a lock conflict names the holder's XID and client, and any certificate reads `xalog status`. The metrics port is plain HTTP without authentication. [docs/access-rules.md](../../docs/access-rules.md), [docs/metrics.md](../../docs/metrics.md).

Observed for `Recover`. No test.
