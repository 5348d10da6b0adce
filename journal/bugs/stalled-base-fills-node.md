# An archiver that dies or stalls during a base fills the node's volume, and the node refuses writes with STORAGE_FULL

Status: open
Rank: 4
Scripts: archive/stalled-base-fills-node

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The refusals are retryable, last under a second, and lose nothing.

**Promise:** promise (a), docs/archive.md: "an archiver that is slow or dead delays no request".

**Trigger:** an ordinary fault. The archiver is killed while it copies a base, and the node writes more than its free space before the lease ends after 60 s. A slow archiver renews that lease, so for it the only bound is the larger of 4 GiB and the log's size. Here, 100 MB of rows are overwritten at 12 MB/s on a volume of 512 MiB.

**Expected:** the base's pin expires before any request is refused, as a snapshot's does.

**Got:** the pin keeps 330 MB of cleaned segments, the node logs "refusing new values", and 5 to 151 writes get `STORAGE_FULL`. Only then does the pin expire. By then the history is deleted too.

**Runs:** 3 of 3; 0 of 3 if the archiver is killed after its base.

**Cause:** a base takes an ordinary `PinHolder::Backup` (`crates/xalog-replication/src/open_store.rs:185`), and "the other pins stay until the volume is full" (`crates/xalog-engine/src/space/mod.rs:540`). docs/cleaner.md says so for backups.

**Suggested fix:** expire a base's pin at the snapshots' margin, or correct the sentence in docs/archive.md.

**Test:** [`reproductions/archive/stalled-base-fills-node`](../../reproductions/archive/stalled-base-fills-node/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
