# `--safe-to-stop` counted a voter whose index volume had stalled

Status: fixed
Scripts: histories/safe-to-stop-misses-stalled-index-volume

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** A follower's linked `index/` was frozen. The check passed, and the store halted after the next stop.
- **Cause:** A stalled file transfer blocks the follower's next promise, but not its appends, and the check took each append for a successful probe.
- **Fix:** A member whose `index/` has a volume of its own creates, syncs and removes a file there for the question, and counts only if that has ended within 2 s. Reporting a request that has run for 2 s was rejected: it misses a volume that stalls between transfers, and the next leader starts one at once. Staging files without the promise's lock was rejected too, because an installation still needs that lock.
- **Cost:** The check of a busy group waits for one more heartbeat.
- **Test:** `a_member_of_a_busy_group_is_safe_to_stop_only_if_the_index_volumes_of_the_others_answer` in `crates/xalog-replication/src/control/tests.rs`.
