# After the leader's failure, commits wait until a slow follower has caught up

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Commits wait for a slow follower after the leader's failure, because nothing waited for it before. With a checkpoint above 32 MiB, a promotion takes as long as a restart. A refill during restarts of both other members had not ended after 70 s. [docs/deployment.md](../../docs/deployment.md), [journal/refill.md](../../journal/refill.md).

Observed for the refill, otherwise inferred by reading. No test.
