# A leader exited if it stepped down without a free file descriptor

Status: fixed
Scripts: storage17/leader-exits-at-step-down-without-descriptors

- **Found by:** a model tester, on real processes. 0.2.0 behaves alike.
- **Symptom:** A leader whose descriptor limit was lowered is replaced, and exits with 1 instead of waiting. Nothing is lost, and a restart works.
- **Cause:** `GroupMember::open_engine` reopens the directory as a follower, and any error there was final. `read_role` also took a failed read of `log/replica` for a node's directory, so one failed open gave "holds a member of a group; expected a mirror".
- **Fix:** `read_role` returns I/O errors. While the process lacks descriptors or memory, the member repeats that read and the opening of its directory, for up to 60 s each, as the log does. It neither votes nor confirms meanwhile, and stays admitted only if the reopened log reaches its last synced tip, as before. On real processes with a limit of 3, the former leader exited before the fix. After it, it waited, counted once the limit was raised, and the group then survived the loss of its successor.
- **Related:** [The same lack just after an election](new-leader-exits-without-descriptors.md).
- **Test:** `leader_that_steps_down_waits_for_a_file_descriptor` and `leader_that_steps_down_stays_admitted_whichever_open_lacks_a_file_descriptor` in `crates/xalog-simulation/src/group/directed_tests.rs`.
