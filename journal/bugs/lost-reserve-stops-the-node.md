# A running node exits when its `reserve` file is lost

Status: fixed
Scripts: storage/lost-reserve-stops-the-node

- **Found by:** a model tester.
- **Symptom:** after `reserve` was deleted, the node counted on space that it lacked, and exited when it next changed the file.
- **Cause:** it trusted the length that it had in memory.
- **Fix:** the monitor measures the file ten times a second, and so does a write before it shortens the file. A missing file is created again.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `a_lost_reserve_is_created_again`.
