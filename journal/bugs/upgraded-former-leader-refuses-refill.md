# An upgraded member whose volume is too small for two copies does not rejoin a leader of 0.3.0 after an election

Status: fixed
Scripts: witnesses/upgraded-former-leader-refuses-refill

- **Found by:** a model tester, on real processes. It was a regression of [the check before a discard](newer-disk-discards-short-tail.md).
- **Symptom:** The member stayed `unreachable` until an operator enlarged its volume or moved its directory aside.
- **Cause:** A leader of 0.3.0 requests the discard of a copy without its history. The member could not compare its log with that, and refused whenever its log ended in an earlier epoch.
- **Fix:** That leader's `Install` has the history, and follows once no file is missing. So after a refused discard the member lists no missing file. It checks and saves its tail as before any installation, which then fails for the missing files without a change. The next discard of that epoch is accepted.
- **Cost:** Two failed sessions before such a refill, each with an error in the leader's log.
- **Option that lost:** The request that causes the discard has only the leader's tip and its files. They do not show where an earlier epoch ended, once its segments are cleaned.
- **Test:** `newer_disk_keeps_or_saves_its_tail_if_the_request_for_a_discard_has_no_history` in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs`, which failed without the fix. It also requires that a long tail is still kept.
