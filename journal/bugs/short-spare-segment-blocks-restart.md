# A node writes into a truncated spare segment, and then never starts again

Status: fixed
Scripts: operator15/short-spare-segment-blocks-restart

- **Found by:** a model tester, on real processes. 0.2.0 has it.
- **Symptom:** An unused head segment is shorter than the manifest lists, as after an interrupted copy. The node acknowledges writes in it, and every later start exits with 8. A mirror has the same fault.
- **Cause:** A replay compares the length only of the segments that it reaches.
- **Fix:** Before its first write, a node or a mirror extends each short head segment after the log's end, with a warning. A short segment that the replay reaches is still refused, because it may have lost records. Cost: a start opens the spare segments once more, and needs free space if one is short.
- **Test:** In `crates/xalog-log/tests/log/`, `a_log_restarts_after_it_has_written_to_a_truncated_spare_segment` and `a_follower_reopens_after_it_has_written_to_a_truncated_spare_segment`.
