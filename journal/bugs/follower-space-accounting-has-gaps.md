# The accounting of a follower's space omits its tables' inodes and a separate index volume

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Space accounting has gaps. A follower's estimate of inodes omits tables, a separate `index/` volume of a follower limits no write, and full members that pass the leadership around have timeouts that grow without limit. Residuals; no outage was seen. [journal/bugs/mirror-without-inodes-stops-store.md](../../journal/bugs/mirror-without-inodes-stops-store.md), [journal/bugs/full-leader-timeout-never-resets.md](../../journal/bugs/full-leader-timeout-never-resets.md).

Inferred by reading. No test.
