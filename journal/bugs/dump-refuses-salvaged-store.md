# If `log/manifest` is damaged, no tool shows the writes of the branches that `salvage` lists as in doubt

Status: open
Rank: 4
Scripts: upgrade/dump-refuses-salvaged-store

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The writes of a branch that voted yes are intact on the disk, but the operator cannot apply them to the new store when the manager commits.

**Promise:** promise (a), docs/import-and-export.md: for `in-doubt.txt`, "their writes are left out; `xalog dump --xid` prints them".

**Trigger** (a disk fault): one damaged bit in the manifest of a store's last copy, with a branch in doubt. `salvage` exists for such a store, and handles it.

**Expected:** `dump --xid` prints the prepare record, with a warning.

**Got:** `error: corruption in log/manifest at offset 0: file checksum mismatch`, status 8, and no record.

**Runs:** 4 of 4; control (intact manifest) 0 of 3.

**Cause:** only `salvage` calls `replace_lost_manifest`. `dump` opens the store without it (crates/xalog/src/commands/dump.rs:204).

**Suggested fix:** use the same overlay in `dump`, or let `salvage` write each undecided branch's writes to a file.

**Test:** [`reproductions/upgrade/dump-refuses-salvaged-store`](../../reproductions/upgrade/dump-refuses-salvaged-store/run), which is expected to fail.

The promises:

- (a) `salvage` lists possibly outdated rows, unreadable keys and undecided XIDs (without their writes) separately, covers exactly the store's keys if the index and the later log are intact, and exits with 8 unless `current.jsonl` has every row.
