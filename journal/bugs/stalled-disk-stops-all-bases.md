# If one leader's disk stalls during a base, the archiver takes no further base of any store, and `xalog backup` never ends

Status: open
Rank: 3
Scripts: archive/stalled-disk-stops-all-bases

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang. After any later gap, no new time is restorable. Pruning stops too.

**Promise:** promise (a) and promise (b), docs/archive.md: a base each `--base-interval`, and a new one "at once" after a gap. promise (c), docs/backup.md: "The run fails if it reads nothing for 60 s".

**Trigger:** an ordinary fault. Reads and syncs of a group leader's files hang while its base is copied, which takes hours for a large store. The process still answers pings. The group fails over in about 1 s, and rounds continue.

**Expected:** the base and the backup fail within about 60 s, and the next base uses the new leader.

**Got:** after 100 s both still wait, and the archiver has logged no warning or counted an error. Another, healthy store has a gap, and gets no base, so nothing later is restorable.

**Runs:** 3 of 3; 0 of 3 if the leader is killed instead.

**Cause:** `ReadFile` has no timeout (`crates/xalog-replication/src/transfer.rs:169`). Only the node enforces the 60 s lease, after its read has returned. The archiver runs one base at a time (`crates/xalog-archive/src/archiver.rs:260`), and never cancels it.

**Suggested fix:** give each `ReadFile` a deadline of `LEASE_DURATION`, and cancel a base whose store has another leader.

**Test:** [`reproductions/archive/stalled-disk-stops-all-bases`](../../reproductions/archive/stalled-disk-stops-all-bases/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
- (b) Expired history, lost records or a new timeline cause a gap and an immediate new base, and earlier times, discarded ones included, stay restorable for the retention.
- (c) A backup fails if it reads nothing for 60 s, the node's volume fills, or its retained files exceed both 4 GiB and the log's size.
