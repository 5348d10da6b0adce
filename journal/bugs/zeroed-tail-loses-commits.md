# A single voter loses up to 500 ms of commits if a crash is followed by damage to its last batches

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A single voter silently loses up to 500 ms of acknowledged commits if a crash is followed by damage to the last batches and their copies. If they are zeroed, nothing is reported, and `salvage` calls the replaced rows current (3 of 3,153 random cases). [journal/bugs/k2-damaged-last-batch-is-cut.md](../../journal/bugs/k2-damaged-last-batch-is-cut.md), [journal/known-losses-check.md](../../journal/known-losses-check.md).

Observed. `a_last_batch_without_an_intact_copy_is_cut_off_and_saved` asserts the cut. Operator: rarely. Three real fixes, and a proof for the last batch. The stated window was widened from 200 ms after this check.
