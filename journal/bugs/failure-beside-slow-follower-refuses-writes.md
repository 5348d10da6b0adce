# If one of three voters fails while another lags behind the cleaner, the group refuses every put and delete, with 30% of each volume free

Status: open
Rank: 3
Scripts: followup/failure-beside-slow-follower-refuses-writes

**Found by:** a model tester, on real processes.

**Severity:** outage of writes, until the failed member returns or an operator acts.

**Promise:** promise (a) and promise (b), docs/replication.md: three voters go on without "any one member". promise (c): a full volume still serves deletes.

**Trigger:** two ordinary faults. Equal volumes are about half live. One follower's link is slow during `xalog clean`, so it lacks more output than its free space holds. The other follower then fails, and the link recovers.

**Expected:** writes continue, at worst after that follower's catch-up, as is documented for the leader's failure.

**Got:** after 26 overwrites, `STORAGE_FULL` for the whole 40 s, even for a small put and a delete, with 167 and 138 MiB free of 512. The message advises deleting rows. Writes resume as soon as the failed member returns.

**Runs:** 3 of 3; 0 of 3 without the slow link (`--control`).

**Cause:** `permits_cleaning` follows only the best quorum. The lagging follower's file set then needs a discard, which `permits_discard` refuses once the store depends on it. `estimate_space` subtracts that file set, so it has no space.

**Tried:** limiting writes by the follower's real free space while its missing output does not fit. In simulation, overwrites were then accepted until a commit hung: only a file set frees the follower's space, so it refused batches. That stops decisions too, which is worse than the refusal, and was not kept.

**Rejected:**

- Discarding the follower's copy, because acknowledged records would be on one disk only.
- Making the cleaner wait for every voter, because a minority would slow the majority.
- Discarding a lagging copy before its output stops fitting, because the group would have fewer complete copies more often.

**Not built:** installing the output in parts. Each part needs a manifest that the leader once had, and whose outputs it may have cleaned again since.

**Test:** `rows_can_be_overwritten_after_a_follower_fails_beside_one_that_lacks_the_output_of_the_cleaner` in `crates/xalog-simulation/tests/simulation/followers/space.rs` is expected to fail.

The promises:

- (a) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (b) While a write quorum keeps up without a follower, that follower delays neither commits nor cleaning, and its volume limits no write; if the leader then fails, commits wait for its catch-up.
- (c) A volume without free space or inodes refuses new values with `STORAGE_FULL`, and still serves restarts, reads, decisions of prepared branches and branches that start with a delete, unless it never had room for the reserve, another process keeps filling it, or it is btrfs or ZFS.
