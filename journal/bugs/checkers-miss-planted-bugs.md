# The checkers miss some planted bugs

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

The checkers miss planted bugs. A deposed leader that answers reads survived the JTA record check, as did a release before every acknowledgement. `reader-unlocks-early` needs 32 threads, and `group-unsynced-leader-counts` survived 16,000 schedules. [journal/final-check.md](../../journal/final-check.md), [journal/jta-record-check.md](../../journal/jta-record-check.md), [journal/release-checks.md](../../journal/release-checks.md).
