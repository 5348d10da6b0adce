# Conditional rollbacks fill a nearly full only mirror, and the store stops

Status: fixed
Scripts: core6/conditional-rollbacks-fill-the-mirror

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After values are refused, 10,000 to 41,000 unreleased `UNLESS_FENCED` rollbacks of unknown XIDs take the rest of the mirror's volume. `Commit`, `Read` and `Recover` then get no answer. No loss was seen.
- **Cause:** A regression of [the exemption for resolvers](nearly-full-mirror-blocks-resolution.md). The coordinator sends one such rollback for each refused booking.
- **Fix:** The exemption is gone: [the mirror's space limits the spare segments](../mirror-space.md#a-smaller-or-a-filled-volume), and no rollback of an unknown XID may use the last of them. An owner's rollbacks [end earlier](refused-bookings-consume-the-reserve.md). The stop under `xalog bench` had [a second cause](deletes-fill-the-mirror.md).
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`, `conditional_rollbacks_of_unknown_xids_leave_the_only_follower_room_for_decisions`.
