# `replace-member` relied on a follower that had failed

Status: fixed
Scripts: groups/replacement-trusts-silent-follower, groups/replacement-halves-service

- **Found by:** a model tester, on real processes.
- **Symptom:** in an idle group, the leader removed its only working follower, and the store stopped. Under load it tried that twice a second, and blocked requests for half of the time.
- **Cause:** the retained follower's last confirmation could be from before its failure, and the old follower stopped counting before that was checked.
- **Fix:** the retained follower must first answer a new epoch round and have the whole log, while the old one still counts. This only adds a condition to a step of `failover.pml`. A follower that fails in the milliseconds after its answer still stops the store.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `replacement_keeps_the_old_follower_while_the_retained_one_is_silent`.
