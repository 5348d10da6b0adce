# A read error during `plan-restore` hides an operator's commit

Status: fixed
Scripts: uploads/read-error-hides-operator-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** The chunk with an operator's forgotten commit was unreadable for a second, or damaged before the base. The plan rolled the sibling back without a warning, and the restored fleet was split.
- **Cause:** The search for [such commits](plan-misses-early-heuristic-commit.md) took any damage for the end of the retained rounds, and relied on the restore to meet it again.
- **Fix:** Damage in a retained round fails the plan if any of its decisions is unproven. Failing every plan lost, because damage before a base would block times that do not depend on it.
- **Cost:** Such a time is not restorable until the object is readable or pruned.
- **Test:** `a_plan_presumes_no_rollback_if_it_cannot_read_an_operators_commit` in `replication/archive/restore.rs`.
