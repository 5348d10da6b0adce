# A retried one-phase commit ends with `OutcomeUnknown` if a failover takes over 2 s

Status: fixed
Scripts: none

- **Found by:** a model developer. `a_group_replaces_its_leader_and_shrinks_to_the_new_member` failed in 2 of 6 runs on an overloaded machine.
- **Symptom:** Under `run_with_retries` with a long `retry_timeout`, `commit_one_phase` returned `OutcomeUnknown` although the store soon answered again.
- **Cause:** After a lost response, the coordinator asked for the outcome only for `delivery_timeout`. A marked transaction under `run_with_retries` already asked for the longer of `retry_timeout` and `request_timeout`.
- **Fix:** Both use that timeout.
- **Wrong guess:** that [starting the branch first](cloned-coordinator-repeats-xids.md) had caused it. A lost start is a plain rollback, and only an unanswered commit needs the query, as before.
- **Result:** With all nodes paused for 2.5 s again and again, that test ended with this error in 3 of 4 runs without the separate start, in 4 of 10 with it, and in 0 of 10 with the fix. Seven of those 24 runs ended early, because a pause made the group refuse a removal.
- **Cost:** Beside a store that stays down, such a call returns `OutcomeUnknown` later.
- **Test:** `retried_one_phase_commit_learns_its_outcome_after_an_outage_beyond_the_delivery_timeout`, which failed without the fix.
