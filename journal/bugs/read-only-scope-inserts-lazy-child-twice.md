# A second merge inserts a queued, embedded or replaced element again

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Inside a read-only transaction under open-in-view, one `REQUIRES_NEW` booking added a line to a lazy `mappedBy` list and saved the order, and a second transaction saved it again. The request succeeded, with one booking and two lines. So did a save after a later rollback. A regression since 0.3.0 if the controller loads the order.
- **Cause:** [The refusal of an inner merge](inner-merge-inserts-lazy-child-twice.md) needs an outer flush. For repeated merges, `CopiedInserts` searched only loaded top-level properties, and detected new rows only by a collection's size.
- **Same cause:** The find `second-merge-repeats-replaced-or-embedded-element`: a second merge inserted a replaced set element, or a new element of a collection inside an `@Embedded`, again. Its script showed duplicate rows in 18 of 18 requests, and in 0 of 18 after the fix (b3770cad).
- **Fix:** It follows the merge's cascade through queued additions, embeddables and arrays, and compares a set's elements with its snapshot, which reveals replaced and mutated ones. One merge may reach a new entity by several paths, because it copies it once.
- **Cost:** The second merge is refused: load the entity inside that transaction. Each merge of an earlier entity hashes the elements of its loaded sets that have their own table.
- **Test:** The seven cases of `CollectionChangeTest.secondMerge*` failed without the fix.
