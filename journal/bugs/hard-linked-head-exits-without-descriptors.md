# A node with a hard-linked head segment stops if no file descriptor is free for a moment

Status: fixed
Scripts: backup/hard-linked-head-exits-without-descriptors

- **Found by:** a model, by reading, after [the same mistake in a checkpoint](checkpoint-exits-without-descriptors.md).
- **Symptom:** The first write after `cp -al` stops the node with `Too many open files`. Nothing is lost.
- **Cause:** The writer replaces the segment by a copy, and opens the original for reading, which does not wait for a descriptor.
- **Fix:** That open waits for up to 60 s, as the writer's other opens do.
- **Test:** `the_copy_of_a_hard_linked_head_waits_for_a_free_file_descriptor` in `crates/xalog-engine/tests/open_files.rs`.
