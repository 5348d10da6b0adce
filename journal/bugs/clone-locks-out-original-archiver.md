# Once an idle clone has been archived, the original's archiver exits

Status: fixed
Scripts: dates/clone-locks-out-original-archiver

- **Found by:** a model tester, on real processes. Release 0.3.0 continued the chain. It was a regression of [the refusal of a clone](idle-clone-is-archived.md).
- **Symptom:** A clone was archived while the original was down, and kept running. The original returned, and its archiver exited with 2.
- **Cause:** The clone's first round replaced the archived endpoint, so the rule protected the clone.
- **Fix:** [An idle clone's archiver writes no round](clone-of-unreachable-store-is-archived.md), so the archive keeps the original's endpoint. The script waited for such a round; with a fixed delay instead, it passed, and failed without the fix.
- **Test:** `an_archiver_of_an_idle_clone_of_an_unreachable_store_makes_no_time_restorable` in `replication/archive/ownership.rs`.
