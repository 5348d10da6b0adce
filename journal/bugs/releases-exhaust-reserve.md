# On a full volume, releases of disjoint ranges use up the reserve, and deletes get `STORAGE_FULL` even after a restart

Status: fixed
Rank: 3
Scripts: record/releases-exhaust-reserve

**Found by:** a model tester, on real processes.

**Severity:** outage of deletes (rare). Nothing is lost.

**Promise:** promise (a), `docs/guarantees.md`: a full volume still serves "branches that start with a delete". `docs/runbook.md`: work that frees nothing "is refused before it uses up the reserve". The known issue about the reserve concerns rollbacks, not releases.

**Trigger:** a volume that is filled once, and a manager with random XIDs that releases each transaction alone, as `[ID, ID + 0x00)`. In the script those have no outcome on the node, as after its refusals. It uses `--segment-size 1MiB`.

**Expected:** such releases are refused while deletes still fit.
**Got:** about 29,500 succeed. Then the one-phase delete of an existing 10 kB row gets `STORAGE_FULL` for 15 s, and again after a restart, so the store cannot free space by itself.

**Runs:** 3 of 3; control (40,000 adjacent ranges, which merge) 0 of 3. With committed transactions it took about 37,000 releases, 2 of 2.

**Cause:** `release_range` (`crates/xalog-engine/src/xa/decisions.rs:235`) calls only `check_last_segment`, which admits a release further than a delete. But a range that merges with no other stays in the log and in every checkpoint for good.

**Fix:** once work that frees nothing is refused, one such range is admitted for each 2 KiB of a segment, and later ones get `STORAGE_FULL`. A range that merges is admitted as before. Refusing all at once lost, because a series' first release may be all that can free space.

**Test:** `releases_of_disjoint_ranges_leave_the_reserve_for_deletes` and `a_released_range_can_grow_after_disjoint_ranges_are_refused`, which failed without the fix. In the tester's script the delete then committed, after 5,996 releases.

The promises:

- (a) A volume without free space or inodes refuses new values with `STORAGE_FULL`, and still serves restarts, reads, decisions of prepared branches and branches that start with a delete, unless it never had room for the reserve, another process keeps filling it, or it is btrfs or ZFS.
