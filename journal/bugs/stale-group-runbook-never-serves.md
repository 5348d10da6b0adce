# The runbook's first option for a stale group never served

Status: fixed
Scripts: operator14/stale-group-runbook-never-serves

- **Found by:** a model tester, on real processes.
- **Symptom:** One member's current disk and two emptied members elected no leader. `admit-member` exited with 0 and did not help. Nothing was lost. 0.2.0 behaves alike. Two current disks and an emptied member elected none either.
- **Cause:** The runbook applied the procedure of a node with mirrors to a group. Emptied members have new IDs and cannot vote, and a restarted member is not admitted.
- **Fix:** The runbook has a row for each number of current disks. With one, `accept-data-loss` starts a new group; with two, both need `admit-member`. Each row, and the former procedure as the control, was run on real processes.
- **Test:** `a_stale_group_serves_every_commit_from_the_current_disk_of_its_leader` in `crates/xalog/tests/failover.rs`. `two_restarted_members_go_on_without_the_third_only_after_the_operator_admits_them` covers the admission of two.
