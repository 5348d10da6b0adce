# One branch that a JVM may not decide stops its recovery of all later ones

Status: fixed
Scripts: access/refused-orphan-blocks-the-others

- **Found by:** a model tester.
- **Symptom:** After a change of the access rules, a JVM's permitted branches stayed locked behind a refused one, without a warning.
- **Cause:** `PERMISSION_DENIED` ended the pass, and each pass started at the same branch. A refused sibling also marked its whole store as unreachable.
- **Fix:** A refusal leaves only that branch in doubt, with a warning. No cost.
- **Test:** `OrphanResolverTest.refusedOrphanDoesNotBlockTheNext` and `refusedSiblingDoesNotBlockAnotherOrphanWithASiblingOnThatStore`.
