# One stalled PUT, or a few seconds of 503, discards a whole base upload, so recurring faults leave no time restorable

Status: open
Rank: 3
Scripts: contracts/short-outage-discards-base

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage (no backup).

**Promise:** promise (a), promise (b), promise (c) (docs/archive.md): a base each interval, and the archiver resumes after an outage.

**Trigger:** an ordinary fault, about once in each upload. A base of 2 TB has 500,000 PUTs, and none may fail. The script scales that down: after every 30 parts the bucket answers `503 SlowDown` for 8 s. With `--stall`, only that part gets no response.

**Expected and got:** the upload should continue. Each fault instead restarts the backup from the leader, under a new name. After 110 s no time was restorable, and the bucket had 680 MiB of orphaned parts for a store of 160 MiB. Pruning removes those only after a later base has aged.

**Runs:** 4 of 4, and 1 of 1 with `--stall`. Without faults, 0 of 3: restorable within 17 s.

**Cause:** `crates/xalog-archive/src/base.rs:78` fails at the first failed part, and `base_job.rs:101` then deletes the staged backup. `storage.rs:64` sets `retry_timeout` to 5 s, below object_store's request timeout of 30 s, so a request that times out is never retried. Its ten retries of a 503 ended after as little as 1.7 s.

**Suggested fix:** retry each part while the staged backup exists. The reads of `verify` and `plan-restore` have the same limit.

**Test:** [`reproductions/contracts/short-outage-discards-base`](../../reproductions/contracts/short-outage-discards-base/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
- (b) A fleet can be restored to any second within `--retention` (7 d) outside gaps and outages, using the last round by that time, and the plan refuses if that round is over 15 s earlier.
- (c) The archiver has no local state, two with the same flags may share an archive, and after an outage it resumes from the members' history.
