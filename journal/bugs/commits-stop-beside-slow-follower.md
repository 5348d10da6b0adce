# Seen twice: commits stopped for seconds beside a slow follower

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Commits fell to zero beside a slow follower, for up to nine seconds in total in one run and three in another, with free space. Later runs used volumes in memory. [journal/slow-follower.md](../../journal/slow-follower.md).

**Cause:** unknown. All three volumes were files on one disk, which other work shared, and no run had a control.

**Tried:** reproducing it without that disk. Three runs with the volumes in memory had no pause. In simulation, scattered overwrites of 273 KB/s beside a follower with each of six rates from 50 to 350 KB/s delayed none of 4,096 commits a run. There is no fix to try without a reproduction.

**Test:** `no_commit_waits_for_a_follower_that_is_slower_than_the_load` in `crates/xalog-simulation/tests/simulation/followers/slow_disk.rs` asserts the right behaviour, and passes. No test shows the bug.
