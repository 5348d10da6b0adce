# Deleted claims of XIDs count as live until their segment is cleaned

Status: fixed
Scripts: none

- **Found by:** a model tester, who ran the engine's tests under access rules.
- **Symptom:** After 80,000 series with the subject `CN=a` and no other load, `live_bytes` was 4.8 MB and the log 5.4 MB. After a rebuild they were 1.3 MB and 1.8 MB. That is 50 bytes for each claim beyond the latest 10,000, and more with a longer subject. No answer is wrong.
- **Cause:** `xid_claims.rs` deletes a claim with `replaced: None`, so its segment keeps the live bytes. The deletion of a fence does the same. Cleaning drops the rows, but a segment with few other dead bytes is not chosen.
- **Fix:** Each deletion of a row outside the row space takes its location from the index. An eviction, whose rows are old, reads the disk for that before it locks the shard. Fences, heuristic decisions and other recent rows use the memtable and the cache. The offset is omitted, so the cleaner still looks such a row up before it drops it.
- **Cost:** Up to 10 more bytes in such a record, and a lookup.
- **Test:** `deleted_claims_do_not_count_as_live` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
