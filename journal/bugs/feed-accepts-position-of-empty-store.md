# Every store's change feed accepts the position of another, empty store

Status: fixed
Scripts: record/feed-accepts-position-of-empty-store

- **Found by:** a model tester, on real processes.
- **Symptom:** A consumer with the snapshot of a new store, and a wrong address, got the other store's commits instead of `HISTORY_DIVERGED`.
- **Cause:** A position identified its store only by the incarnation that wrote its record, so every empty store had `0-0-0`.
- **Fix:** From format 5 on, snapshots and feeds give the position before the first record 64 bits of the store's ID in place of an incarnation.
- **Options that lost:** Changing `get_history_position` would change the positions in archives. The first incarnation's ID would tie the position to a start that has written no record.
- **Cost:** Every store still accepts `0-0-0`, because consumers of format 4 may have it.
- **Test:** `position_of_an_empty_store_is_valid_only_on_that_store` in `crates/xalog/tests/replication/change_feed.rs`.
