# One flipped bit on a group's leader fails every base until the next scrub, although two copies are intact

Status: open
Rank: 3
Scripts: archive/damaged-leader-copy-blocks-bases

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of the archive. After a gap or a first start, no time is restorable meanwhile. A scrub starts 6 hours after the previous one, and takes a day and a half for 2 TB.

**Promise:** promise (a) and promise (b), docs/archive.md: a base each `--base-interval`, and at once after a gap. docs/runbook.md: "A replicated store also repairs its log from another copy".

**Trigger:** an ordinary fault: damage in a segment of the leader that no client reads.

**Expected:** the leader repairs the batch from a follower, as it does when a read, the cleaner or a follower's transfer finds it, and the next attempt succeeds.

**Got:** each attempt copies the whole store, and fails with "the source's head-000000000001.segment is damaged". The leader never learns of it: `xalog status` exits with 0 and shows no damage. `xalog backup` fails likewise, with status 8. When the first scrub was still to come, the base succeeded right after it.

**Runs:** 3 of 3; 0 of 3 with the bit flipped on a follower.

**Cause:** `crates/xalog-backup/src/backup.rs:218` reports a damaged table to the node with `CheckTable`, but line 222 only returns an error for a segment. A base always uses the leader.

**Suggested fix:** send a request like `CheckTable` for a segment, so that the leader checks and repairs it.

**Test:** [`reproductions/archive/damaged-leader-copy-blocks-bases`](../../reproductions/archive/damaged-leader-copy-blocks-bases/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
- (b) Expired history, lost records or a new timeline cause a gap and an immediate new base, and earlier times, discarded ones included, stay restorable for the retention.
