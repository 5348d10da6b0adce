# One failed read of the cleaner's output stopped the node

Status: fixed
Scripts: replication/cleaner-read-error-stops-node

- **Found by:** a model tester, on real processes.
- **Symptom:** One `EIO` while the swap read its output back made the node exit and report corruption in an intact file.
- **Cause:** `LogDirectory::read_at` reported the error as corruption, and the cleaner tolerated only a lack of memory
  or descriptors.
- **Fix:** The read is repeated once. If it fails again, only the pass fails, and its victims stay listed. Repeating
  without end, as for `ENOMEM`, would have kept the victims busy for ever on a bad sector.
- **Test:** `xalog-engine/tests/engine/read_errors.rs`: `failed_reads_of_the_output_of_a_pass_do_not_stop_the_node`.
