# After a slow clock's correction, `xalog transaction`, exports and fleet restores doubt a right commit

Status: open
Rank: 4
Scripts: witnesses/corrected-clock-doubts-commit

- **Found by:** a model tester, on real processes. It is a regression of [the check for reused IDs](unexpired-outcome-decides-reused-xid.md).
- **Symptom:** A store whose clock is 20 s slow commits while a sibling is in doubt. Then NTP corrects the clock, or a member with a right one takes over. The decision is now unknown, `export --endpoints` exits with 5, and `restore` with 4. Nothing splits, and the manager's own recovery is not affected.
- **Cause:** The outcome's timestamp is from the slow clock and is read against the right one, so it looks earlier than the vote in both comparisons.
- **Proof, for the records of today:** In one run, b commits 1 s after a's vote, by a clock that is 20 s slow. In the other, its clock is right, and it commits another transaction with that ID 19 s before the vote. Then b restarts, or another member leads, with a right clock. Both stores now have the same records and clocks in both runs, and only the first may be decided as a commit. So this refusal can go only together with the check, whose absence gives a wrong decision.
- **Considered, and not built:** Comparing only timestamps that a process has written since its clock's last step gives that wrong decision back after every restart.
- **Test:** `correction_of_a_slow_clock_does_not_make_a_commit_precede_its_vote` is expected to fail.
