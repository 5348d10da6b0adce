# `verify` misses some faults of an index, and the deletion of an archive's newest round

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

`verify` passes some faults. It misses a key that the index lacks, an outdated entry whose prepare and commit are in different segments, and the deletion of an archive's newest round. The archiver never reads its objects back. [docs/runbook.md](../../docs/runbook.md), [docs/archive.md](../../docs/archive.md), [journal/restore-check.md](../../journal/restore-check.md).

Observed for the archive, inferred by reading for the index. No test.
