# An import succeeded although a restore had lost the rows of one connection

Status: fixed
Scripts: operator19/import-resumes-past-lost-rows

- **Found by:** a model tester, on real processes. 0.2.0 missed no row in that script; it came with the exact resumption of each connection.
- **Symptom:** A store is restored from a backup during an import, while one connection has had no response since the backup. The repeated import exited with 0, with up to 27,000 of 400,000 rows missing. If the other connections had already finished, so could the first run.
- **Cause:** The progress file had only the latest history point of all connections. The lagging one accepted the restored store, and its point replaced those of the lost commits. A finished connection made no further request, so nothing reported its refusal.
- **Fix:** The file has each connection's point. Every connection asks the store before a run resumes, and before it ends. The cost is one round trip.
- **Option that lost:** One shared point in every handshake misses a response of the old store that arrives after another connection's handshake with the new one.
- **Not changed:** `export` keeps one point, because its progress files of 0.2.0 still resume. In the same case it can join pages from before and after the restore. It skips no range, and promises a snapshot only if nothing writes.
- **Test:** `crates/xalog/tests/end_to_end/transfer/restored_store.rs`, which failed in 4 of 4 runs without the fix.
