# `DUPLICATE_XID` reports an expired commit as rolled back, without `has_unproven_rollback`

Status: open
Rank: 4
Scripts: core/duplicate-start-reports-unproven-rollback

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** wrong answer, on which no shipped client was found to act.

**Promise:** promise (a) and promise (b). docs/protocol.md: `DUPLICATE_XID` carries "the branch's state", and the rollback of an unknown XID "proves nothing about an older branch".

**Trigger:** `--outcome-retention` is set. A commit expires, its XID is rolled back, and an `Execute` then starts that XID.

**Expected:** a refusal that states no outcome, as `Commit` gets at the same time (`UNKNOWN_XID` with `has_unproven_rollback`).
**Got:** "cannot start branch: it was rolled back", with `state` `ROLLED_BACK` and no flag. The committed row is still there.

**Runs:** 3 of 3; control (no retention) 0 of 2.

**Cause:** `start_branch` (`crates/xalog-engine/src/xa/execute.rs`) calls `RequestError::from_state` in place of `create_state_error`.

**Suggested fix:** call `create_state_error`, and then set the code to `DUPLICATE_XID`.

**Test:** [`reproductions/core/duplicate-start-reports-unproven-rollback`](../../reproductions/core/duplicate-start-reports-unproven-rollback/run), which is expected to fail.

The promises:

- (a) Starting a branch with an active, prepared or decided XID gets `DUPLICATE_XID` with `Error.state`.
- (b) Where outcomes may have expired, the rollback of an unknown XID has `retained_age_ms`, that XID cannot start afterwards, and other calls report it as unknown with `has_unproven_rollback`.
