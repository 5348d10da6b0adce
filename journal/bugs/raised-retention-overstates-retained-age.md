# After `--outcome-retention` is raised, a clock that is ahead overstates `retained_age_ms`

Status: fixed
Scripts: evidence/raised-retention-overstates-retained-age

- **Found by:** a model tester, on real processes.
- **Symptom:** `resolve_outcome` reported an expired commit as rolled back.
- **Cause:** `Rollback` reported the wall clock less the saved horizon. Only `GetTransaction` and snapshots used a monotonic bound, which each restart set to 0.
- **Fix:** one function serves all calls. The saved horizon follows the uptime, so a start derives the retained age from two saved values, and adds its monotonic running time, up to half of the retention. The properties keep their form, and 0.3.0 reads them safely.
- **Changed tests:** `no_step_understates_the_age_of_a_vote_or_overstates_the_retained_age` expected the running time of 2 days. It expects half of the retention, at every step. `missing_outcome_is_doubted_once_either_node_has_restarted_since_the_vote` also expected doubt after a restart of the node without the vote, which now proves its retained age.
- **Test:** `a_forward_step_after_the_retention_is_raised_does_not_overstate_the_retained_age` in `crates/xalog-engine/tests/engine/retention.rs`.
