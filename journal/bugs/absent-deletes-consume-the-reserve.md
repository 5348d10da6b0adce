# Deletes of absent rows use up the reserve

Status: open
Scripts: none

- **Found by:** a model, in a test that was meant for [another bug](rows-fill-the-mirror-past-the-delete-limit.md).
- **Symptom:** On a full volume, one-request deletes that find no row add outcomes until every delete gets `STORAGE_FULL`. Nothing is lost.
- **Cause:** A small branch counts as a delete of rows, because its refusal would take a block of the log too.
- **Fix:** None was built. A lookup before the branch starts could refuse it without a record. But a script that repeats its deletes until they succeed would then never end. The outcomes go when they are released or expire.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_space.rs`, `rows_can_be_deleted_while_the_only_mirror_has_a_few_free_segments`, expected to fail.
