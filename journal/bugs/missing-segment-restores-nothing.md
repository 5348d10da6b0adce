# One missing or short segment makes a cleaned backup restore nothing

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

One missing or short segment makes a cleaned backup restore nothing, and a fleet restore copies nothing from a backup with such damage. Only `xalog salvage` reads the rows, and its result may have partial transactions. [docs/backup.md](../../docs/backup.md), [journal/bugs/restore-copies-nothing-from-damaged-backup.md](../../journal/bugs/restore-copies-nothing-from-damaged-backup.md), [journal/bugs/short-padding-restores-nothing.md](../../journal/bugs/short-padding-restores-nothing.md).

Observed. No test.
