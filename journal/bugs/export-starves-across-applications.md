# An operator's fleet export never completes while two-phase bookings span two applications

Status: open
Rank: 3
Scripts: claims/export-starves-across-applications

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** no fleet export, and so no start of a change feed, while the manager runs. Nothing has failed, and no branch is in doubt for more than milliseconds. No data is lost.

**Promise:** promise (a), promise (b) and promise (c); docs/import-and-export.md: "Both work on a running node. After any failure, repeat the command and it resumes." The changelog says that a snapshot refuses *a transaction* that spans applications, not that every export fails. docs/access-rules.md requires one application only of a fleet or a coordinator, not of a JTA manager.

**Trigger:** under `--access-rules`, one two-phase manager uses billing's certificate on one store and inventory's on the other, with 32 concurrent bookings. Nearly every cut then has a booking between its two commits.

**Expected:** status 0. **Got:** status 5 for 10 of 10 exports, with and without `--last-committed`: `LOCK_CONFLICT: ... may have lost the evidence of its decision; decide it, and create a new snapshot`. The manager has committed that branch already. With `--last-committed`, the repeated command resumes the same refused snapshot (`history/export-resumes-refused-snapshot`). The script shortens `--retry-timeout` to 3 s; a longer one gives more attempts, each of which holds the fleet's commits.

**Runs:** 3 of 3. `--control` (one certificate) and `--old` (0.3.0): 10 of 10 exports complete.

**0.3.0:** a regression of 37add5ae.

**Cause:** `build_snapshot` in crates/xalog-engine/src/snapshots/creation.rs makes `CommitProof::Missing` a permanent `Visibility::Refused`, for every creator. No rule can declare that two applications share a manager, except by merging them and their prefixes.

**Suggested fix:** count a foreign commit if it and the vote have the same client name or manager, for an operator's snapshot; or add a field to the rules that lists the applications of one manager. Otherwise require one application for each manager in docs/access-rules.md and the upgrade notes, and name both applications in the error.

**Test:** [`reproductions/claims/export-starves-across-applications`](../../reproductions/claims/export-starves-across-applications/run), which is expected to fail.

The promises:

- (a) A snapshot shows an in-doubt branch whose transaction has committed non-heuristically on one of its stores, and shows no write that is later rolled back, except by an operator.
- (b) An export of a store or a fleet is one snapshot with each transaction whole or absent, without in-doubt branches or outcomes, in key order only with `--connections 1`.
- (c) With `--last-committed`, export omits an in-doubt two-phase transaction with a warning instead of waiting.
