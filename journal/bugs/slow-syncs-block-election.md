# With syncs of 0.4 s, a group never elected a leader

Status: fixed
Scripts: mirrors2/slow-syncs-block-election

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** every election timed out after 3 s, and the next began again. 0.2.0 elected after 8 s, and presumably had the same livelock at twice the delay.
- **Cause:** [the copy of the state file](member-without-replica-file-serves-alone.md) doubled the syncs of a vote, and the timeout was fixed.
- **Fix:** the timeout doubles with each failed election, up to five times, and both files share one sync of their directory. A vote now takes three syncs, against two in 0.2.0.
- **Test:** `crates/xalog/tests/scenarios/stalled_member.rs`, `followers_with_slow_syncs_elect_a_leader`.
