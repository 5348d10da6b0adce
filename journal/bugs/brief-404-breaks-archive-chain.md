# A brief 404 for the newest round makes the archiver discard every chain and base, without its gap alert

Status: open
Rank: 3
Scripts: reports/brief-404-breaks-archive-chain

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of the archive. No later time is restorable until every store has a new full base.

**Promise:** promise (a), promise (b) and promise (c), docs/archive.md: after a failure of the bucket it resumes from the members' history, and a gap is counted.

**Trigger:** a rare fault. For 3 s, a server without read-after-write consistency answers 404 for objects that are under 2 s old, while it lists them. Amazon S3 does not do that, and the manual does not require that property of another server.

**Expected:** the archiver repeats the read and continues.

**Got:** it starts new chains, and takes 3 more bases. `verify --archive` exits with 10 for a gap, although every object is intact. The archiver logs no gap, and by the code `xalog_archive_gaps_total` stays 0.

**Runs:** 3 of 3 fail. With 503 in place of 404, 2 of 2 pass. The fault is injected in a mock server.

**Cause:** `crates/xalog-archive/src/storage.rs:91` takes one 404 for permanent damage. `load_last_round` (`archiver.rs:74`) falls back to an earlier round, and line 148 drops each store's chain and base without a report.

**Suggested fix:** retry a listed round that is missing, for a minute or so. Log and count a gap at line 148.

**Test:** [`reproductions/reports/brief-404-breaks-archive-chain`](../../reproductions/reports/brief-404-breaks-archive-chain/run), which is expected to fail.

The promises:

- (a) The archiver has no local state, two with the same flags may share an archive, and after an outage it resumes from the members' history.
- (b) Expired history, lost records or a new timeline cause a gap and an immediate new base, and earlier times, discarded ones included, stay restorable for the retention.
- (c) The archiver exports its six listed metrics, and `xalog_archive_restorable_timestamp_seconds` is normally at most one round old.
