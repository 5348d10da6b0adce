# A process aborted if it first needed a replication runtime without a free file descriptor

Status: fixed
Scripts: core19/lazy-runtime-aborts-without-descriptors

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** With at most two free descriptors, a node aborts at its first `add-mirror`, and a member when it first leads. Nothing is lost.
- **Cause:** The three replication runtimes started at their first use, and each needs descriptors.
- **Fix:** `serve` and `mirror` start them before they listen. The cost: six idle threads, with their descriptors, on a node without mirrors. A tester could no longer start one with a limit of 24 descriptors, where 20 had sufficed.
- **Option that lost:** Waiting for a descriptor at the first use would block a request thread.
- **Test:** `a_node_without_a_free_file_descriptor_survives_its_first_add_mirror` in `crates/xalog/tests/mirror.rs`.
