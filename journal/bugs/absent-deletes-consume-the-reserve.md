# Deletes of absent rows use up the reserve

Status: fixed
Scripts: none

- **Found by:** a model, in a test that was meant for [another bug](rows-fill-the-mirror-past-the-delete-limit.md).
- **Symptom:** On a full volume, one-request deletes that find no row add outcomes until every delete gets `STORAGE_FULL`. Nothing is lost.
- **Cause:** A small branch counts as a delete of rows, because its refusal would take a block of the log too.
- **Fix:** Once work that frees nothing is refused, deletes that find no row get the same share of the reserve as rolled-back branches. Beyond it, the first request's keys are looked up before the branch starts, and a request without an existing row is refused without a record. A known XID still gets its state, because its own commit may have deleted the rows. Each 200 bytes of deleted rows give one such delete back, so a script that deletes mostly absent rows still ends. The cost: one that repeats a long run of absent rows until they succeed stops earlier than before, and the error says why. Answering without a record lost: a delayed copy of the request could delete a later row. A large record's wait for the mirrors now also ends with `remaining_time_ms`.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `rows_can_be_deleted_while_the_only_follower_has_a_few_free_segments` and the three tests after it.
