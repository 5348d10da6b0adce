# A plan misses an operator's commit that was forgotten before a sibling's vote

Status: open
Scripts: none

- **Found by:** a model, while it fixed the case without a `Forget`.
- **Symptom:** An operator commits A and forgets it. The manager resumes over a round later, B votes, and B is in doubt at the plan's time. The plan rolls B back without a warning. With a node of 0.3.0, that needs no `Forget`.
- **Cause:** After the `Forget`, nothing tells the planner how far to read back.
- **Tried:** [Reading back to the commits that are not forgotten](plan-misses-early-heuristic-commit.md). Reading every log since its base for each presumed abort would find it, and would take a day's log of the fleet for every plan.
- **Test:** `a_plan_finds_an_operators_commit_that_was_forgotten_before_the_vote` in `planner/two_phase_cases.rs`, expected to fail.
