# A checkpoint ends the node if no file descriptor is free for a moment

Status: fixed
Scripts: core15/checkpoint-exits-without-descriptors

- **Found by:** a model tester, on real processes. A regression of [the check of a checkpoint's lineage](old-index-names-other-leaders-segment.md).
- **Symptom:** The node exits with 1 and `cannot open log/sealed-N.segment: Too many open files`. Nothing is lost.
- **Cause:** A checkpoint reads the header of the newest sealed segment. An open for reading does not wait for a descriptor, and any error of a checkpoint stops the node.
- **Fix:** The checkpoint repeats that read every 200 ms while descriptors or memory are exhausted, as the cleaner's swap does.
- **Test:** `a_checkpoint_waits_until_it_can_read_the_newest_sealed_segment` in `crates/xalog-engine/tests/engine/exhaustion.rs`.
