# An inline sync wrote the manifest, so a lack of file descriptors blocked a request thread

Status: fixed
Scripts: storage8/manifest-write-blocks-request-thread

- **Found by:** a model tester, on real processes, in [the fix for a damaged last batch](k2-damaged-last-batch-is-cut.md). No release had it.
- **Symptom:** Without a free descriptor, a commit near the end of a segment kept its thread from answering cached reads.
- **Cause:** A batch without room for a copy writes the manifest, and request threads sync small batches themselves.
- **Fix:** Such a batch is left to the writer thread.
- **Test:** `crates/xalog-log/tests/log/inline_sync.rs`, `a_batch_that_needs_a_write_of_the_manifest_is_left_to_the_writer_thread`.
