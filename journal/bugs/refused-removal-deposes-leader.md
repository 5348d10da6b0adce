# A refused forced removal deposed the leader

Status: fixed
Scripts: quorum/refused-removal-deposes-leader

- **Found by:** a model tester. No release had it.
- **Symptom:** one voter is silent and another is stopped. `remove-member --accept-split-brain-risk` on the leader exits with 4, but deposes it, and the store then needs `admit-member`.
- **Cause:** the leader stepped down before `FORCED_NECESSITY` was checked, and lost its stop notice.
- **Fix:** the command deposes only a leader that every quorum needs; any other steps down by itself once too few voters answer. The shutdown now also [demotes the silent voter](../demotion.md#a-demotion-before-a-shutdown), so the removal succeeds.
- **Test:** `a_forced_removal_that_cannot_succeed_does_not_depose_the_leader` in `crates/xalog-replication/src/control/tests/forced_removal.rs`.
