# If one of three voters fails while another lags behind the cleaner, the group refuses every put and delete, with 30% of each volume free

Status: open
Rank: 3
Scripts: followup/failure-beside-slow-follower-refuses-writes

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of writes, until the failed member returns or an operator acts.

**Promise:** promise (a) and promise (b), docs/replication.md: three voters go on without "any one member". promise (c): a full volume still serves deletes.

**Trigger:** two ordinary faults. Equal volumes are about half live. One follower's link is slow during `xalog clean`, so it lacks more output than its free space holds. The other follower then fails, and the link recovers.

**Expected:** writes continue, at worst after that follower's catch-up, as is documented for the leader's failure.

**Got:** after 26 overwrites, `STORAGE_FULL` for the whole 40 s, even for a small put and a delete, with 167 and 138 MiB free of 512. The message advises deleting rows. Writes resume as soon as the failed member returns.

**Runs:** 3 of 3; 0 of 3 without the slow link (`--control`).

**Cause:** `permits_cleaning` (`crates/xalog-replication/src/space_policy.rs:132`) follows only the best quorum. The lagging follower's file set then needs a discard, which `permits_discard` (`:154`) refuses once the store depends on it. `estimate_space` (`space_report.rs:79`) subtracts that file set, so it has no space.

**Suggested fix:** limit writes by the follower's real free space while no file set can fit, and let it install the cleaner's output in parts.

**Test:** [`reproductions/followup/failure-beside-slow-follower-refuses-writes`](../../reproductions/followup/failure-beside-slow-follower-refuses-writes/run), which is expected to fail.

The promises:

- (a) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (b) While a write quorum keeps up without a follower, that follower delays neither commits nor cleaning, and its volume limits no write; if the leader then fails, commits wait for its catch-up.
- (c) A volume without free space or inodes refuses new values with `STORAGE_FULL`, and still serves restarts, reads, decisions of prepared branches and branches that start with a delete, unless it never had room for the reserve, another process keeps filling it, or it is btrfs or ZFS.
