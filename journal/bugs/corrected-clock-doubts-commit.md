# After a slow clock's correction, `xalog transaction`, exports and fleet restores doubt a right commit

Status: open
Rank: 4
Scripts: witnesses/corrected-clock-doubts-commit

- **Found by:** a model tester, on real processes. It is a regression of [the check for reused IDs](unexpired-outcome-decides-reused-xid.md).
- **Symptom:** A store whose clock is 20 s slow commits while a sibling is in doubt. Then NTP corrects the clock, or a member with a right one takes over. The decision is now unknown, `export --endpoints` exits with 5, and `restore` with 4. Nothing splits, and the manager's own recovery is not affected.
- **Cause:** The outcome's timestamp is from the slow clock and is read against the right one, so it looks earlier than the vote in both comparisons.
- **Left to try:** Compare only timestamps that this process has written since its clock's last step. That would give the wrong decision back after every restart, so the check stays as it is.
- **Test:** `correction_of_a_slow_clock_does_not_make_a_commit_precede_its_vote` is expected to fail.
