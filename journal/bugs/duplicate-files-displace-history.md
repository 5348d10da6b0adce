# After a failover, a former leader keeps cleaned segments twice, and evicts both files of others

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](old-segments-displace-history.md), which had made it worse.
- **Symptom:** With a log of 32 MiB and a history of 48 MiB, the former leader had 24 files of 12 segments, and a feed got `HISTORY_EXPIRED`.
- **Cause:** The new leader still listed the segments, so they were removed a second time. Both files of a segment had one rank, although readers open only the last.
- **Fix:** The limits on size first take a file whose segment has a later one.
- **Test:** `the_earlier_file_of_a_segment_that_was_removed_twice_is_evicted_first` in `crates/xalog-log/src/history/late_references.rs`.
