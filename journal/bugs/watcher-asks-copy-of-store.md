# `resolve --watch` asks a copy of a store, if two endpoints serve it

Status: fixed
Scripts: none (a lead)

- **Found by:** a model tester, by reading.
- **Symptom:** A copy that lacked a vote was listed before the original, and the watcher rolled back both real votes.
- **Cause:** It used the first endpoint with the store's ID.
- **Fix:** It uses neither, and logs both endpoints. Cost: listing one node under two names stops its takeovers. While only the copy has answered, nothing can tell it from the original.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `watcher_asks_neither_of_two_endpoints_that_serve_one_store`.
