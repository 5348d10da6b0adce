# A leader exits if it steps down without a free file descriptor

Status: open
Scripts: storage17/leader-exits-at-step-down-without-descriptors

- **Found by:** a model tester, on real processes. 0.2.0 behaves alike.
- **Symptom:** A leader whose descriptor limit was lowered is replaced, and exits with 1 instead of waiting. Nothing is lost, and a restart works.
- **Cause:** `GroupMember::open_engine` reads `log/replica` several times to reopen the directory, and an error there is final.
- **Fix:** None was built. `read_role` takes an unreadable file for a node's, so a retry must first separate those cases, on the path that decides the member's admission.
- **Test:** `leader_that_steps_down_waits_for_a_file_descriptor` in `crates/xalog-simulation/src/group/directed_tests.rs`, expected to fail.
