# `remove-member` of the leader waits for ever while the other two voters cannot reach each other

Status: fixed
Scripts: followup/remove-leader-waits-silently

- **Found by:** a model tester, on real processes.
- **Symptom:** no output and no exit.
- **Cause:** the same as for [a replacement](replace-member-hangs-without-quorum.md).
- **Fix:** the same error, on the leaving member.
- **Test:** `a_change_that_needs_a_silent_voter_names_it` in `crates/xalog-replication/src/control/tests.rs`.
