# A starting node answered `no mirrors`

Status: fixed
Scripts: storage20/starting-node-lists-no-mirrors, mirrors21/converting-node-lists-no-mirrors

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** While a node restarted with one of two mirrors stalled, `xalog mirrors` printed `no mirrors` for 5.9 s.
- **Cause:** A starting node listed only the mirrors that had failed.
- **Fix:** While none has, it lists those of `--mirror` and of its state file as `starting`. The first fix missed a node that restarts with `--peer`, which a second tester showed.
- **Options that lost:** An error would break scripts that poll the command during a start. `awaited` would invite the drop of a healthy mirror.
- **Test:** `a_starting_node_lists_its_mirrors_before_it_awaits_one` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, and `a_node_that_is_becoming_a_group_lists_its_peers_while_one_is_paused` in `crates/xalog/tests/failover.rs`.
