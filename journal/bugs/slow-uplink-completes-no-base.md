# Below about 18 Mbit/s to S3, no base of 64 MiB or more is ever uploaded

Status: open
Rank: 3
Scripts: contracts/slow-uplink-completes-no-base

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage (no backup).

**Promise:** promise (a), promise (b) (docs/archive.md), which name no minimum bandwidth.

**Trigger:** plain use on a slow or shared uplink, without any fault: a store of 72 MiB, and 14 Mbit/s.

**Expected and got:** the base needs 43 s. Every attempt instead fails after 30 s with `operation timed out`, although all its connections make progress. No time was restorable after 135 s and four attempts.

**Runs:** 3 of 3. At 28 Mbit/s, 0 of 3: restorable within 31 s. One run at 14 Mbit/s with `AWS_TIMEOUT=120s` passed.

**Cause:** `crates/xalog-archive/src/base.rs:24` sends 16 parts of 4 MiB at once, and `storage.rs:64` keeps object_store's default timeout of 30 s, which covers a request's whole body. The parts share the link, so all time out together below 2.2 MB/s. `AWS_TIMEOUT` is in no page of the manual.

By the same arithmetic (not run), a catch-up of 32 stores with chunks of 8 MiB needs 72 Mbit/s, and `plan-restore` of four stores as much.

**Suggested fix:** time out on inactivity instead of the total duration, or lower the concurrency after a timeout.

**Test:** [`reproductions/contracts/slow-uplink-completes-no-base`](../../reproductions/contracts/slow-uplink-completes-no-base/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
- (b) A fleet can be restored to any second within `--retention` (7 d) outside gaps and outages, using the last round by that time, and the plan refuses if that round is over 15 s earlier.
