# `replace-member` and `add-mirror` never returned while the new copy kept failing

Status: fixed
Scripts: none

- **Found by:** a model tester, whose `xalog replace-member --timeout 8s` once ran for over 90 s. Which cause that run had is unknown; both below were then shown on real processes.
- **Symptom:** If every snapshot failed, as on a volume that is too small, both commands waited without a message. So did `replace-member` while each sync of the retained follower took 700 ms. The store kept serving.
- **Cause:** The commands gave up only after an uninterrupted error, but each new session's handshake clears the error. A slow retained follower has no error at all.
- **Fix:** Only a whole `--timeout` without an error ends a series of failures. The leader reports on the new member that it waits for the retained follower, which also counts in `xalog_failing_mirrors`. No election rule changed. A deadline for the whole command lost, because a large copy takes hours and reports no progress. For that reason the commands still wait if each failing attempt outlasts `--timeout`. By reading, every wait of `transfer-leadership`, `admit-member`, `drop-mirror` and `mirrors` has a deadline.
- **Test:** `replace_member_returns_if_every_snapshot_fails` in `crates/xalog/tests/failover.rs`, `add_mirror_returns_if_every_snapshot_fails` in `mirror.rs`, and `new_member_has_an_error_while_the_retained_follower_is_too_slow` in `crates/xalog-simulation/src/group/directed_tests/replacement.rs`.
