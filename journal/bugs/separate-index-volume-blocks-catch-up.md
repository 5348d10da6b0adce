# With `index/` on its own volume, a lagging mirror needs space for two indexes

Status: fixed
Scripts: mirrors/separate-index-volume-blocks-catch-up

- **Found by:** a model tester.
- **Symptom:** the mirror filled its index volume in every session, and never caught up.
- **Cause:** it compared a snapshot's whole size with the free space of `log/`, and so deleted no obsolete table.
- **Fix:** it checks each volume for the files that go there. If the tables do not fit even then, the refusal names the index volume.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `a_follower_that_lags_deletes_its_tables_to_make_room_on_a_separate_index_volume`. The simulated disk has gained volumes for it.
