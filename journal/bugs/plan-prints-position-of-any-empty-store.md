# A plan's feed position for an empty store is valid on every store

Status: fixed
Scripts: none (a tester's lead)

- **Found by:** a model tester, on real processes.
- **Symptom:** For a store without records at the cut, `plan-restore` printed `0-0-0`. With a wrong address, `xalog changes` then listed another store's commits.
- **Cause:** The plan printed the archive's position, which lacks the [part of the store's ID](feed-accepts-position-of-empty-store.md).
- **Fix:** It converts the cut as a snapshot does, by the active format of the store's base.
- **Options that lost:** Always adding the ID makes a node of 0.3.0 answer `HISTORY_DIVERGED` for its own position.
- **Cost:** One more read of the archive for each empty store. With a base of format 4 the position stays `0-0-0`.
- **Test:** `plans_feed_position_of_an_empty_store_is_valid_only_on_that_store` in `crates/xalog/tests/replication/archive/runbook.rs`.
