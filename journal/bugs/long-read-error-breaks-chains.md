# Read errors for 70 s give every store a gap, although no object is damaged

Status: open
Rank: 4
Scripts: uploads/long-read-error-breaks-chains

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** No time is restorable until every store has a new base, which takes hours for a large fleet, and `verify` exits with 10.

**Promise:** promise (a) and promise (b): after an outage the archiver resumes from the members' history. Only expired history, lost records or a new timeline cause a gap.

**Trigger:** Reads of a directory archive's rounds fail with `EIO` for 70 s while listings work, as with cached directories on a failed network volume.

**Runs:** 2 of 2. No gap after 20 s (the control), or with 0.3.0 after 70 s. It is a regression of ed6d384f.

**Cause:** After 60 s, `load_last_round` (`crates/xalog-archive/src/archiver.rs`) searches backwards, at 1.1 s for each unreadable round. The first read after the fault succeeds, and it then declares the last round damaged, which is readable again by then.

**Suggested fix:** After `find_last_intact_round` returns, read the last round once more, and use it if that succeeds.

**Test:** [`reproductions/uploads/long-read-error-breaks-chains`](../../reproductions/uploads/long-read-error-breaks-chains/run), which is expected to fail.

The promises:

- (a) The archiver has no local state, two with the same flags may share an archive, and after an outage it resumes from the members' history.
- (b) Expired history, lost records or a new timeline cause a gap and an immediate new base, and earlier times, discarded ones included, stay restorable for the retention.
