# `xalog transaction` proves the rollback of a commit after a release on a store that is no participant

Status: fixed
Scripts: operator11/transaction-proves-rollback-after-unrelated-release

- **Found by:** a model tester, on real processes, in [an earlier fix](transaction-proves-rollback-of-commit.md).
- **Symptom:** With three stores and one slow answer, the command printed a proven rollback for a committed transaction.
- **Cause:** It asked a second time after a release on any store. A coordinator releases an ID early on the stores that are no participants, so the second round could have the original race.
- **Fix:** It asks again until a round shows no release that is new for its store. Recovery and takeover ask only participants, so one repetition is enough for them.
- **Test:** `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `commit_that_is_released_after_the_release_of_its_id_on_another_store_is_no_rollback`.
