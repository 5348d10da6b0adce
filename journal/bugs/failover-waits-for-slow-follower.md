# After the leader's failure, commits wait until a slow follower has caught up

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Commits wait for a slow follower after the leader's failure, because nothing waited for it before. With a checkpoint above 32 MiB, a promotion takes as long as a restart. A refill during restarts of both other members had not ended after 70 s. [docs/deployment.md](../../docs/deployment.md), [journal/refill.md](../../journal/refill.md).

Observed for the refill and in the simulation, otherwise inferred by reading.

**Proof:** after the failure of one of three, a commit must reach both remaining disks. A follower confirms a batch only after all earlier ones, because elections rank logs by their tips. So the first commit waits for its whole lag. Bounding that lag would make commits wait for the slow follower before the failure instead, which breaks the promise that [a minority never slows the majority](../slow-follower.md). Only logs with gaps would avoid both, and that other protocol was not tried. The catch-up already has no rate limit while commits wait for it.

**Test:** `commits_resume_after_a_failover_beside_a_slow_follower_that_lags` in `crates/xalog-simulation/src/group/directed_tests/availability.rs`, which is expected to fail. The test beside it passes without the lag. The promotion with a large checkpoint and the refill have no test.
