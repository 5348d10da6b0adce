# The fleet check exits with 0 although no restore has taken effect, if each group's other members keep their directories

Status: fixed
Scripts: runbooks/fleet-check-passes-ignored-restore

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** The operator restored one member of each group, and left the other directories in place. Those members served the old timeline, the restored ones showed `joining`, and `xalog status --endpoints` exited with 0.
- **Cause:** Only a leader reported its timeline, and a group passed once any member served.
- **Fix:** A joining member reports the history point of its manifest. `status` exits with 8 if that has a timeline which the store's leader lacks. A member from before the leader's restore fails nothing, and neither does one that is down.
- **Cost:** A joining member reads its manifest for each status call.
- **Test:** `status_fails_while_a_group_serves_without_the_restore_of_one_member` in `end_to_end/fleet/timelines.rs`.
