# A `last_committed` scan takes a range lock after 32 absent keys

Status: fixed
Scripts: record/last-committed-scan-takes-range-lock

- **Found by:** a model tester, on real processes.
- **Symptom:** after 32 `Get`s of absent keys in its range, the scan failed with `LOCK_CONFLICT` where it should flag its page.
- **Cause:** any scan without locks fell back to a range lock at such a gap, which keeps the draining of a queue linear.
- **Fix:** `last_committed` never does. It is valid only in a `Read`, which deletes nothing.
- **Cost:** each such scan of one `Read` passes those keys again.
- **Test:** `a_last_committed_scan_over_keys_that_its_read_found_absent_takes_no_range_lock` in `crates/xalog-engine/tests/engine/request_memory.rs`.
