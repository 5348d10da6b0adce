# `xalog export --connections 1` writes rows out of key order if it resumes a run with more connections

Status: open
Rank: 4
Scripts: tools/resumed-export-ignores-key-order

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** wrong order, with status 0. A merge or `join` of the file then misses rows.

**Promise:** promise (a), docs/import-and-export.md: rows are in key order with `--connections 1`.

**Trigger:** an export fails or is interrupted, and the operator repeats it with `--connections 1`.

**Expected:** key order, or a refusal as for another `--prefix`.

**Got:** it resumes in the order of the log. All 40,000 rows are present, and 80 follow a higher key.

**Runs:** 3 of 3; 0 of 3 with `--control`.

**Cause:** `Progress` in `crates/xalog/src/commands/transfer/export.rs` does not record the order, so `check_ownership` cannot compare it.

**Suggested fix:** record whether the first run had one connection, and refuse or start again if only the later run has.

**Test:** [`reproductions/tools/resumed-export-ignores-key-order`](../../reproductions/tools/resumed-export-ignores-key-order/run), which is expected to fail.

The promises:

- (a) An export of a store or a fleet is one snapshot with each transaction whole or absent, without in-doubt branches or outcomes, in key order only with `--connections 1`.
