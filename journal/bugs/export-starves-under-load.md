# `xalog export` never starts while bookings that take over 200 ms keep arriving, however quickly they are decided

Status: open
Rank: 3
Scripts: history/export-starves-under-load

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of exports under a plain load. `--last-committed` starts, but may omit acknowledged bookings.

**Promise:** promise (a), promise (b) (docs/import-and-export.md: export "works on a running node" and waits for a branch in doubt; `--help`: such a key "is awaited").

**Trigger (plain use):** about 30 two-phase bookings a second on distinct keys, which overlap. Either each works for 0.25 s before its vote and commits about 60 ms later, or each is in doubt for about 0.4 s. No branch stalls.

**Expected:** the export waits for those few branches, and succeeds within a second.
**Got:** exit status 5 after 60 s, naming a branch that is committed moments later.

**Runs:** 3 of 3 for each load; control (bookings of 60 ms) 0 of 2.

**Cause:** `wait_for_recent_votes` (crates/xalog-engine/src/snapshots/creation.rs) waits until 200 ms after `start_time`, which is the branch's first `Execute` (xa/execute.rs:406), not its vote. So a branch that worked that long is not awaited at all. `exact_prefix` then fails the creation, and the export retries with a new `start_sequence`, so it never waits for its blockers and meets new ones each time. The clients' snapshots flag these branches needlessly too.

**Suggested fix:** with `exact_prefix`, wait in step 1 for the branches that are prepared at its start, up to a timeout that the caller passes. Count the 200 ms from the vote.

**Test:** [`reproductions/history/export-starves-under-load`](../../reproductions/history/export-starves-under-load/run), which is expected to fail.

The promises:

- (a) Import and export work on a running node and resume when repeated after a failure, and behind an in-doubt lock they exit with 5 after `--retry-timeout` and name the branch.
- (b) A snapshot has every commit acknowledged before it began, or flags or refuses that key, and its creation waits for prepared branches only until they are 200 ms old.
