# The checkers miss some planted bugs

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** Four planted bugs survived a randomized check, in [the final check](../final-check.md#the-checkers-can-fail), [the JTA record check](../jta-record-check.md#the-checker-can-fail) and [the release checks](../release-checks.md#planted-bugs).
- **Cause:** Each needs an interleaving that random faults rarely produce.
- **Fix:** Each was planted again, against CI's deterministic tests. Three were already caught. `reader-unlocks-early` passed `OneSyncCommitTest`, `FleetTwoPhaseTest` and `WriteBufferingTest`, and now has a test.
- **Not changed:** The JTA record check was neither changed nor repeated, so its passing is no evidence against the first two bugs.

| Planted bug | Survived | Test in CI that fails with it |
|---|---|---|
| A deposed leader answers reads (`group-read-not-fenced`) | 20 faults of the JTA record check | `promises_hold_and_a_group_recovers_when_its_members_fail`, in seed 0: "a deposed leader answered" |
| A release before every acknowledgement (`mayRelease` in `OneSyncCommit` ignores `isAcknowledged`) | 60 partitions of that check | `commitIsReleasedOnlyAfterEveryStoreHasAcknowledgedIt`, with `OUTCOME_RELEASED` |
| `reader-unlocks-early` | Two runs of that check with 8 threads | `readerKeepsItsLocksUntilTheWriterHasVoted`, which is new |
| `directed-unsynced-leader-counts` | 16,000 group schedules | The simulation's `directed_tests`, as run by `scripts/check-planted-bugs` |
