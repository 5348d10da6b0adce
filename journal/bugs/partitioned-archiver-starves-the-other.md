# An archiver that cannot reach one store keeps a second, healthy archiver from making any time restorable

Status: open
Rank: 3
Scripts: archive/partitioned-archiver-starves-the-other

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of the archive. It lasts until an operator stops the first archiver, or the store's history expires, which is a gap.

**Promise:** promise (a), docs/archive.md: "Two with the same flags may share an archive". promise (b). deploy/archive-alerts.yml expects the archive to advance "while any of its archivers works".

**Trigger:** an ordinary fault, the one that a second archiver is for. One archiver loses its route to a store. That store then has a backlog that takes the other more than 2 s to copy: here, one burst of 100 MB over a link of 20 MB/s.

**Expected:** the healthy archiver catches up in about 5 s, as it does if the first one is dead.

**Got:** no later time is restorable after 60 s, although the store is idle. The healthy archiver uploads the same backlog again and again, about 900 MB. It catches up within 7 s once the first is stopped.

**Runs:** 3 of 3; 0 of 3 if the first archiver is stopped instead.

**Cause:** the first archiver writes an incomplete round after each `POSITION_TIMEOUT` of 2 s (`crates/xalog-archive/src/store_source.rs:13`). The other copies for up to 5 s, always loses the conditional put, and discards its chunks without a message (`crates/xalog-archive/src/archiver.rs:218`).

**Suggested fix:** let the loser carry its chunks into the next round. Or make an archiver with a silent store back off beyond `COPY_TIMEOUT` once another writes rounds.

**Test:** [`reproductions/archive/partitioned-archiver-starves-the-other`](../../reproductions/archive/partitioned-archiver-starves-the-other/run), which is expected to fail.

The promises:

- (a) The archiver has no local state, two with the same flags may share an archive, and after an outage it resumes from the members' history.
- (b) A fleet can be restored to any second within `--retention` (7 d) outside gaps and outages, using the last round by that time, and the plan refuses if that round is over 15 s earlier.
