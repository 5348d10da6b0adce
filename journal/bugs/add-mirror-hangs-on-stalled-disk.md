# `add-mirror` and `replace-member` never returned if the new copy's disk had stalled

Status: fixed
Scripts: fixes16/add-mirror-hangs-on-stalled-disk

- **Found by:** a model tester who tested [the previous fix](replace-member-never-returns.md), on real processes.
- **Symptom:** With a frozen volume, neither command returned, and `xalog mirrors` showed `catching_up` without an error. Nothing was lost. 0.2.0 hangs too.
- **Cause:** The commands end only after an error. A session's handshake waits for a synced write, and no heartbeat runs beside it. The same held for the space report that precedes the stream of batches. By reading, each later call has a timeout, or runs beside a heartbeat or the check of a catch-up's writes.
- **Fix:** Either step sets the mirror's error after 6 s and continues, so a slow mirror still joins. A timeout that cancels the step lost: it [must grow](slow-mirror-blocks-start.md), and each attempt would block another thread of the mirror.
- **Cost:** If a healthy mirror's handshake outlasts 6 s plus `--timeout`, the command exits with 5 although the mirror joins later.
- **Test:** `a_new_mirror_has_an_error_during_a_slow_promise_and_then_joins` and `a_follower_has_an_error_while_the_first_space_report_of_its_session_stalls` in `crates/xalog-simulation/tests/simulation/followers/slow_disk.rs`.
