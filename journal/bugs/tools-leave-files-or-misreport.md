# Some tools leave temporary files, or report an outdated state

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Tools leave files or misreport. A killed archiver leaves a temporary file that pruning never sees, and a refused export an empty `.partial`. The `status` that passes the fleet check can still say that it is awaited. `finalize-upgrade` exits with 0 if no member has the new binary. [journal/archive.md](../../journal/archive.md), [journal/restore-check.md](../../journal/restore-check.md), [docs/upgrade.md](../../docs/upgrade.md).

Observed for the export and `status`, otherwise inferred by reading. No test.
