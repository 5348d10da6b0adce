# An upgraded store that needs the fleet check refuses all writes until the last store of its cut is upgraded, and the error asks for a store that is already listed

Status: open
Rank: 3
Scripts: upgrade/restored-store-waits-for-last-upgrade

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of each such store, for the rest of the fleet's upgrade.

**Promise:** CHANGELOG.md, "Fleet restores": such a store refuses commits "until `xalog status --endpoints` has passed for its whole cut". promise (a) (docs/upgrade.md): upgrade store by store, wait until `xalog status` exits with 0, and a wrong order names the missing step.

**Trigger** (rare, but named in the changelog): format 3 restored the fleet, nobody ran its optional check, and the store has only committed in one phase since. It is upgraded first.

**Expected:** the check passes, or says that the other stores must be upgraded.

**Got:** puts get `INVALID_STATE`. With every store listed and serving, the new check exits with 4: `pass every store to xalog status --endpoints, with --waive-store for one that is lost`. The old check exits with 8. The store cannot be downgraded, so step 2 never ends.

**Runs:** 4 of 4; control (format 3's check ran before the upgrade) 0 of 3.

**Cause:** `check_restored_cuts` silently drops a store whose status has no `timeline` (crates/xalog/src/commands/fleet_backup/cut_check.rs:53), so an old store counts as not listed.

**Suggested fix:** name the listed stores that run an earlier release, and make the old `status --endpoints` a step before the upgrade.

**Test:** [`reproductions/upgrade/restored-store-waits-for-last-upgrade`](../../reproductions/upgrade/restored-store-waits-for-last-upgrade/run), which is expected to fail.

The promises:

- (a) An upgrade to 0.3.0 restarts each whole store, and a wrong order loses nothing: requests wait or fail with a message that identifies the missing step.
