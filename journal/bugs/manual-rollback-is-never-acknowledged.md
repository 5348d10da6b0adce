# A JVM that returns never acknowledges an operator's rollback of its undecided branch

Status: open
Rank: 4
Scripts: spring/manual-rollback-is-never-acknowledged

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise (minor). The branch stays in `xalog recover`, so the condition of the alert `XalogHeuristicDecision` stays true.

**Promise:** promise (a), and step 5 of the runbook's "A branch stuck in doubt": "`xalog recover` lists the decision until the manager acknowledges it. If the manager will not return, run `xalog forget`".

**Trigger:** an ordinary fault and the runbook. A Narayana JVM is killed after xalog's vote and before its decision. It cannot return in time, so the operator runs `xalog rollback XID --reason ...`. The JVM then returns with its log.

**Expected:** recovery agrees with the rollback, and forgets the branch.

**Got:** after 30 s and about 7 scans, it is still `heuristically_rolled_back`. The operator cannot tell it from a rollback that contradicts a logged commit, which stays listed in the same way.

**Runs:** 4 of 4; 0 of 4 without the operator's rollback.

**Cause:** the filter in `ManagerAdapter.startRecovery` hides each orphan from the manager, heuristic ones included. `SiblingResolver.findVote` returns null for a branch that is not in doubt, so nothing calls `Forget`.

**Suggested fix:** let the orphan resolver forget a heuristic decision that equals its own, and warn of one that differs. Or correct step 5.

**Test:** [`reproductions/spring/manual-rollback-is-never-acknowledged`](../../reproductions/spring/manual-rollback-is-never-acknowledged/run), which is expected to fail.

The promises:

- (a) A decision with `heuristic_reason` is listed in `heuristic_branches` until `Forget`, and `GetBranch` still shows `was_heuristic` afterwards.
