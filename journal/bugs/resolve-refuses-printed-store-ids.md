# After a fleet restore, the printed `xalog resolve` command fails for a coordinator that has not used every store

Status: open
Rank: 4
Scripts: tools/resolve-refuses-printed-store-ids

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** the documented recovery stops with status 2.

**Promise:** promise (a), and step 5 of "Restoring the fleet to a time" in docs/runbook.md: "run this with all IDs in `STORE_IDS`".

**Trigger:** plain use. A coordinator uses only some stores of the fleet.

**Expected:** status 0.

**Got:** `the decision log has no store ...`, which names one store at a time, by half of its ID. The command that
`restore --rehearsal` prints fails in the same way for a copy of any coordinator's log, because all of its IDs are new (one run).
Without the flag, that command would use the endpoints in the log, which are production's.

**Runs:** 3 of 3; 0 of 3 with `--control`.

**Cause:** `start_epoch` in `crates/xalog-coordinator/src/lifecycle.rs` refuses an unknown store, while `print_summary` in
`crates/xalog/src/commands/fleet_backup/restore.rs` lists every store of the cut.

**Suggested fix:** ignore an ID that the log lacks if it is in the cut of a store that the log has. Print no such command for a rehearsal.

**Test:** [`reproductions/tools/resolve-refuses-printed-store-ids`](../../reproductions/tools/resolve-refuses-printed-store-ids/run), which is expected to fail.

The promises:

- (a) Every store refuses resent commits that a fleet restore discarded, and `xalog resolve` lists them and exits with 0.
