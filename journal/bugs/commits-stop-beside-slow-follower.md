# Seen twice: commits stopped for seconds beside a slow follower

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Commits fell to zero beside a slow follower, for up to nine seconds in total in one run and three in another, with free space. Later runs used volumes in memory. [journal/slow-follower.md](../../journal/slow-follower.md).
