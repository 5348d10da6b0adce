# A member exited if it lacked file descriptors just after its election

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Cause:** An error while opening the engine was final, because waiting there would keep the others from electing a leader.
- **Fix:** It steps down, leaves the next election to the others, and [reopens its directory as a follower](leader-exits-at-step-down-without-descriptors.md). The test also found that a follower exited if it could not list a directory for that reason. That now fails only the request.
- **Test:** `no_member_exits_whichever_open_after_an_election_lacks_a_file_descriptor` in `crates/xalog-simulation/src/group/directed_tests.rs`, which failed without either part.
