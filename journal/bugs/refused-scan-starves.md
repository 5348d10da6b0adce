# A scan can be refused for a minute beside other scans

Status: fixed

- **Found by:** a model, in [a check of the production shape](../final-check.md).
- **Symptom:** with `--branch-memory` of 32 MiB, one of 13 parallel scans got `OVERLOADED` for its whole minute of retries.
- **Cause:** presumably that a refusal kept no position: freed memory went to whichever request asked next. That run was not repeated. The new tests find no leaked charge.
- **Fix:** a scan that finds no memory [queues, and one at a time runs beyond the limit](../request-memory.md#scans).
- **Cost:** one scan's memory beyond `--branch-memory`. A scan waits for up to 5 s where it was refused at once.
- **Test:** `parallel_scans_that_exceed_the_branch_memory_all_make_progress` and `a_scan_beyond_the_branch_memory_delays_no_other_while_it_waits_for_a_lock` in `crates/xalog-engine/tests/engine/request_memory.rs`.
