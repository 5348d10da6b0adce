# A store stopped after its only follower's volume was filled once during cleaning

Status: fixed
Scripts: core15/filled-mirror-cannot-take-cleaner-output

- **Found by:** a model tester, in 3 of 3 runs with `xalog clean`, on a node with one mirror.
- **Symptom:** Another file took the free space of the only follower's volume while it lacked more cleaner output than its reserve held. It refused every file set, and then batches. Reads and decisions timed out until space was freed. Nothing was lost.
- **Cause:** The cleaner could be ahead by an eighth of the follower's reported free space, but the reserve covered one pass. A file set stages every output before it frees a victim.
- **Fix:** A follower without which there is no write quorum adds the cleaner's budget to its reserve, before the leader grants that budget. It is an eighth of the free space, up to 64 MiB or twice the usual reserve, whichever is more, and at most 16 files. It halves with each file set that has no new output. Passes run one at a time unless it covers four more segments. The follower also [reports a sudden loss of space](deletes-refused-after-follower-filled.md).
- **Cost:** In a group of two, or of three with a member down, other programs have that much less space during cleaning. A cleaning starts with one pass and a file set, and on a small volume its passes do not overlap. The effect on sustained writes was not measured.
- **Test:** `rows_can_be_deleted_after_the_only_follower_is_filled_while_the_cleaner_is_ahead` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, which fills the volume at 38 different times. On real processes and ext4, with a link of 80 MiB/s during the cleaning, deletes stopped before the fix and all succeeded after it, in one run each.

A follower that lags before the store comes to depend on it is [another bug](failure-beside-slow-follower-refuses-writes.md).

## What failed

- **A budget of an eighth of the usual reserve.** `xalog clean` of 200 MB in 4 MiB segments took 9.3 s instead of 2 s, and deletes still ended in 3 of 6 simulated cases.
- **No budget until the follower has reserved one.** One small output then stopped the removal of dead segments behind a late file set.
- **Reserving the budget alone.** Three concurrent passes each got a permit before any had an output.
