# A loop of inner transactions that `save` one entity of the request takes quadratic time

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view and without xalog, a read-only transaction saves its progress in the controller's entity, with one `REQUIRES_NEW` call for each step. On a loaded machine, 1,000 steps took 14 s, and 2,000 over 40 s. Before 8f5c8467 they took 3.3 s and 4.3 s, and with 0.3.0 1.6 s and 2.5 s.
- **Cause:** The request keeps [the result of each inner merge](inner-save-returns-detached-copy.md), even if the caller discards it, and each later transaction reads all of them. No fix has been tried.
- **Options that lost, by reading:** Keeping only a row's latest results would let a booking drop its change to an older one.
- **Workaround:** Load the entity inside each step, and change that copy.
- **Test:** `InnerMergeResultTest.knownBugEachInnerMergeOfOneEntityAddsATrackedState`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
