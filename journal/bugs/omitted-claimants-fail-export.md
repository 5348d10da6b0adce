# An export fails once a store omits the former claimant that proves a commit

Status: open
Rank: 4
Scripts: labels/omitted-claimants-fail-export

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** no fleet export until the branches are decided. No wrong value was seen.

**Promise:** promise (a) and promise (b). docs/access-rules.md: for an operator's snapshot, a branch is shown if its sibling's commit has the branch's application.

**Trigger:** a coordinator has had 16 subjects of about 900 bytes. 400 of its two-phase bookings are committed on one store, and in doubt on the other. Its application gets a new name and `write` list, a successor takes the claim, and the former subjects are revoked. By calculation, subjects of 130 bytes need about 1,900 bookings with 2 stores, and about 100 with 40.

**Expected:** an export. **Got:** `export --last-committed` exits with 5: `LOCK_CONFLICT: ... may have lost the evidence of its decision`.

**Runs:** 3 of 3. `--control` (100 bookings): 0 of 1. 1391445f: 0 of 1.

**0.3.0:** no, 0 of 1. This is a regression of 4a8d5428, whose journal file accepts it as a cost. The manual does not mention the limit.

**Cause:** `encode_commit_owners` in crates/xalog-engine/src/snapshots/commit_proof.rs omits former claimants beyond 8 MiB / `store_count`, although all messages together are far below 32 MiB.

**Suggested fix:** send each distinct list of owners once, or document the limit.

**Test:** [`reproductions/labels/omitted-claimants-fail-export`](../../reproductions/labels/omitted-claimants-fail-export/run), which is expected to fail.

The promises:

- (a) A snapshot shows an in-doubt branch whose transaction has committed non-heuristically on one of its stores, and shows no write that is later rolled back, except by an operator.
- (b) With `--last-committed`, export omits an in-doubt two-phase transaction with a warning instead of waiting.
