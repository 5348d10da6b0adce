# On an idle store, `--safe-to-stop` counted a follower whose volume was frozen

Status: fixed
Scripts: followup/safe-to-stop-counts-frozen-follower

- **Found by:** a model tester, on real processes.
- **Symptom:** The store stopped with the member that was reported as safe.
- **Cause:** An idle voter keeps up without using its disk.
- **Fix:** A voter counts only if it has completed a write within 2 s, which is how long a stalled one counts under load. The question makes each voter that has been idle for 1 s store its state again. A plain `xalog status` makes no probe.
- **Options that lost:** An empty batch for each question, which a full volume or a stalled quorum would accumulate. A periodic probe, which never lets a disk idle.
- **Compatibility:** `GetStatusRequest` has the new field `probes_disks`. A voter of 0.3.0 counts without a probe, or no rolling upgrade could begin.
- **Test:** `a_member_of_an_idle_group_is_safe_to_stop_only_if_the_others_can_write` in `crates/xalog-replication/src/control/tests.rs`, which failed without the fix.
