# A merge throws `NullPointerException` for a new entity in a many-to-many set

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The merge of a detached or suspended entity throws if its set has a new element with a generated identifier. A regression since 0.3.0.
- **Cause:** `CopiedInserts` hashed each element by its mapping, which hashes the null identifier.
- **Fix:** It uses the copies of `HibernateEntities`, in which a new entity stands for itself, instead of its own comparison.
- **Test:** `CollectionChangeTest.detachedEntityWithANewElementOfAManyToManySetMayBeMerged` failed without the fix.
