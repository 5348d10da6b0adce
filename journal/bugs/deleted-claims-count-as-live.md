# Deleted claims of XIDs count as live until their segment is cleaned

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, who ran the engine's tests under access rules.
- **Symptom:** After 80,000 series with the subject `CN=a` and no other load, `live_bytes` was 4.8 MB and the log 5.4 MB. After a rebuild they were 1.3 MB and 1.8 MB. That is 50 bytes for each claim beyond the latest 10,000, and more with a longer subject. No answer is wrong.
- **Cause:** `xid_claims.rs` deletes a claim with `replaced: None`, so its segment keeps the live bytes. The deletion of a fence does the same. Cleaning drops the rows, but a segment with few other dead bytes is not chosen.
- **Left to try:** Take the row's location from the index. The cleaner may have moved it, and the lookup may need the disk, while the shard is locked.
- **Test:** none.
