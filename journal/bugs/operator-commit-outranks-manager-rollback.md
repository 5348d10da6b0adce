# `xalog transaction` and a restore commit a branch that its manager has rolled back under another application's certificate

Status: fixed
Scripts: cuts/operator-commit-outranks-manager-rollback

**Found by:** a model tester, on real processes.

**Severity:** a wrong decision, in a transaction that an operator has already split. Both commands exit with 9.

**Trigger:** under access rules, one JTA manager uses billing's certificate on two stores and inventory's on a third. It rolls back the third branch and stops. An operator commits the second heuristically. The first is in doubt.

**Expected:** rollback, or no decision. **Got:** `Decision: commit (not proven), because an operator has committed a branch, and none is rolled back`. A fleet restore commits the first branch.

**Runs:** 2 of 2, and 2 of 2 in a second script; `--control` 0 of 1.

**0.3.0:** decides rollback, as does 62e7ae23. It is a regression of 6ccfa85d.

**Cause:** `list_answers` in `assessment.rs` drops a foreign rollback, so nothing contradicts `Verdict::Heuristic(Commit)`.

**Fix:** an operator's commit beside such a rollback decides nothing.

**Test:** `operator_commit_beside_a_rollback_of_another_application_decides_nothing`. The tester's script passes.
