# An archive whose volume is full is never pruned again, even after a restart with a shorter --retention

Status: open
Rank: 3
Scripts: archive/full-archive-is-never-pruned

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of the archive. No later time becomes restorable, and the nodes' history then expires.

**Promise:** promise (a) and promise (b), docs/archive.md: the archiver copies continuously and resumes by itself; `--retention` is "how long a time stays restorable".

**Trigger:** an ordinary fault: the archiver fills the volume of a directory archive. Failed bases speed that up, because each leaves its parts.

**Expected:** pruning deletes the expired bases, and rounds resume. At the least, a shorter `--retention` has that effect.

**Got:** "cannot prune the archive ... No space left on device", for ever. All 6 or 7 bases remain, although only the last is needed. The manual does not say which objects may be deleted by hand.

**Runs:** 4 of 4; 0 of 3 if 64 KiB are freed first (`--control`).

**Cause:** `crates/xalog-archive/src/pruning.rs:24` must write a marker before it deletes anything, and a failure ends the pass. With an unchanged retention nothing expires either, because `uptime_ms` advances only with a written round.

**Suggested fix:** keep a small reserve object that pruning deletes before it writes the marker, or first delete bases that no round names.

**Test:** [`reproductions/archive/full-archive-is-never-pruned`](../../reproductions/archive/full-archive-is-never-pruned/run), which is expected to fail.

The promises:

- (a) `xalog archive` copies every store's log and a base each `--base-interval` (24 h) to an existing directory or S3, and a slow or dead archiver delays no request.
- (b) The archiver has no local state, two with the same flags may share an archive, and after an outage it resumes from the members' history.
