# On an idle store, `--safe-to-stop` counts a follower whose volume is frozen, and the store then stops

Status: open
Rank: 3
Scripts: followup/safe-to-stop-counts-frozen-follower

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage, until the stopped member returns.

**Promise:** promise (a), docs/replication.md: safe only if the others can commit without the member.

**Trigger:** an ordinary fault: one follower's volume stalls (`fsfreeze`) while the store has no writes, as in a maintenance window. The operator starts a rolling restart 15 s later.

**Expected:** status 5, as under load (`run --busy`).

**Got:** `xalog members` shows that follower as `counting`, and the other one is "safe to stop". After that stop, no put succeeds for 15 s.

**Runs:** 3 of 3; 0 of 3 without the freeze (`--control`).

**Cause:** `find_stop_objection` (`crates/xalog-replication/src/control/report.rs:295`) trusts `has_caught_up`, and an idle follower never writes to its disk.

**Suggested fix:** answer only after the others have confirmed a new batch, or let an idle follower probe its volume.

**Test:** [`reproductions/followup/safe-to-stop-counts-frozen-follower`](../../reproductions/followup/safe-to-stop-counts-frozen-follower/run), which is expected to fail.

The promises:

- (a) `status --safe-to-stop` succeeds and `/health/safe-to-stop` answers 200 (otherwise 503 with the reason) only if a leader is known, the voters are not changing and the others can commit without the member; never for one or two voters.
