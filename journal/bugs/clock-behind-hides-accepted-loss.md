# A clock that is behind hides an accepted loss from `xalog transaction`

Status: fixed
Scripts: known/clock-behind-hides-accepted-loss

- **Found by:** a model tester.
- **Symptom:** `accept-data-loss` ran with a clock one hour behind, and the lookup then advised a rollback of two committed transactions, one of them as proven.
- **Cause:** A vote counted as older than the loss only by two wall-clock times.
- **Fix:** The store compares the sequence number of the vote with the first one after the loss. The clocks remain the only order for a restored store that has no branch at all. An error there gives at worst an unproven rollback, which matches that store.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `lookup_knows_that_a_vote_precedes_a_loss_that_was_accepted_with_a_clock_that_is_behind`.
