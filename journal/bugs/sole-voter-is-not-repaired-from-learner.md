# A sole voter with a damaged batch header exited at each start although its learner had the batch

Status: fixed
Scripts: syncs/sole-voter-is-not-repaired-from-learner

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** One bit of a batch header after the voter's checkpoint is flipped. The voter elects itself, and exits with 8 at each start. Nothing is lost.
- **Cause:** A sole voter wins without a tip, within milliseconds, so the repair without a leader never ran. Without `--peer` it did not contact its learners before it opened its log.
- **Fix:** [The winner of an election repairs the segment](damaged-majority-elects-no-leader.md) at which its start fails. A sole voter first waits up to 6 s for its learners to answer. Without `--peer`, it holds an election once its log has failed to open, because a member sends batches only in an epoch that it has promised. `log/synced` identifies a last batch whose header is lost.
- **Option that lost, not built:** Delaying the election for the repair without a leader would not cover damage before the checkpoint, which only a rebuild of the index finds.
- **Test:** In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_sole_voter_repairs_its_tail_from_its_learner` and `a_sole_voter_repairs_its_zeroed_last_batch_from_its_learner`. The tester's script passes.
