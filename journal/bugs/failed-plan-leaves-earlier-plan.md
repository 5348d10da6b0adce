# After a failed `plan-restore`, the runbook's `restore` uses an earlier plan

Status: fixed
Scripts: operators/failed-plan-leaves-earlier-plan

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** `plan.json` remained from a rehearsal. The runbook's `plan-restore` failed, and its next command restored the earlier time with status 0.
- **Cause:** The runbook ran the second command regardless, and the error did not mention the file.
- **Fix:** The runbook joins them with `&&`, and the error names the remaining plan and its time. Deleting that plan lost, because other machines may have restored it, and the rest need the same one.
- **Test:** `a_failed_plan_names_the_earlier_one_that_remains` in `replication/archive/restore.rs`.
