# A new member on a snapshot of a running single node deposes it

Status: fixed
Scripts: groups/snapshot-of-single-node-takes-over

- **Found by:** a model tester, on real processes.
- **Symptom:** to grow a node, one new member starts on a snapshot of its volume. It elects itself, the node steps down, and later commits and prepared branches vanish from the store.
- **Cause:** the copy derives the node's ID. It found that ID listed, took the node for a member of its own group, and ignored its later tip.
- **Fix:** a peer with this member's ID [is an objection](../single-process.md), and so is one that leads another group of the store. `xalog members` on the copy names the cause.
- **Options that lost:** letting the later of two tips win needs a rule for equal ones, and gains nothing for a directory that must be emptied anyway. A node still steps down for a leader of several voters that has its ID, because that is also how an old image of it looks.
- **Cost:** if the node restarts with the copy in its own `--peer`, both wait until the copy is emptied.
- **Tests:** `a_copy_of_a_running_sole_voter_does_not_elect_itself` in `crates/xalog-replication/src/control/tests/copies.rs`, `a_snapshot_of_a_running_single_node_neither_joins_nor_deposes_it` in `crates/xalog/tests/replication/membership.rs`, and the simulation's fault `StartCopy`.
