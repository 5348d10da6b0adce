# A plan splits a transaction whose last resource commits in one phase

Status: fixed
Scripts: tools/plan-splits-last-resource-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** A manager prepared on one store, committed the other in one phase, and then committed the first. With the archiver 25 ms from the first store, 14 of 15 restores had bookings on that store only, without a warning.
- **Cause:** A cut advanced only to a prepare record or a read-only vote. The model's one-phase transactions had no other writer.
- **Fix:** A one-phase commit counts as the vote for a prepared sibling's commit. It does not for another one-phase commit, because nothing orders those, and the cut could pass the round's time.
- **Test:** The planner's model, which now has last resources, and `restore-last-resource-omitted.patch`.
