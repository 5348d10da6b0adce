# JTA recovery rolls back a committed branch that a restore has put in doubt again

Status: fixed
Scripts: none

- **Found by:** a model, by reading; the test reproduces it.
- **Symptom:** A store is restored from a backup with a prepared branch, and its loss is accepted. The manager has finished that booking and removed its record, so recovery rolls the branch back, although a database has committed.
- **Cause:** `OrphanResolver` ignored `may_have_lost_records`. It also measured a branch's age with the JVM's clock against the node's prepare time, so a slow clock could hide that a sibling's commit had expired.
- **Fix:** Such a branch follows only a sibling's commit, or a rollback on an intact store, and otherwise stays in doubt. A sibling's accepted loss alone blocks nothing: that flag never clears, and an intact branch with no record was never committed. The branch's own node measures its age, through `Recover`'s filter.
- **Test:** `LostDecisionTest.branchOfARestoredStoreStaysInDoubt`; `branchStaysInDoubtIfTheCommitOfItsSiblingHasExpired` covers the age, and `OrphanResolverTest` a mock node whose clock differs. With `faketime`, a JVM whose clock stood at the prepare time split a booking before the fix, and left it in doubt afterwards.
