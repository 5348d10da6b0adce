# A replaced node serves again if its mirror is rolled back to the moment of the replacement

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors/known-k8-mirror-rolled-back-to-replacement (K8)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** a paused or cut-off node is replaced, and its only mirror is then rolled back to an image that has everything that it confirmed to that node. The old node serves old rows and acknowledges writes. Neither history overwrites the other.
- **Cause:** the mirror's promise was the only record of the successor that the old node can reach.
- **Tried:** [the rule of evidence](old-mirror-is-witness-after-restart.md) refuses every earlier image. No rule can refuse this one, short of refusing ordinary restarts.
- **Test:** `a_replaced_leader_does_not_serve_with_a_follower_that_is_rolled_back_to_the_replacement` in `crates/xalog/tests/replication/outdated_copies.rs` runs the schedule on a group, which refuses.

## Proof

Node N has the only mirror M, and loses its connection at time t.

- **A.** M restarts on its disk of time t, and N reconnects.
- **B.** A successor S fences M and commits. S stops. M restarts on an image of time t, and N reconnects.

N's memory and disk, M's disk and every message between them are equal in A and B. N has no address of S, which is stopped anyway. So N does the same in both. It must serve in A, or each restart of an only mirror needs `--accept-split-brain-risk`, which operators would then script. A nonce or counter on M's disk is rolled back with it, and a timeout does not help, since M may be down for any time in A.

The same pair covers three neighbours:

- N restarts too. It then knows of a confirmation only from a later marker or 32 later batches, so the image may lack the batches just before N's crash. The simulation showed that a marker in the last block of a segment does not count, because it looks like any other end of a segment. A sync of each confirmation would close that part, at twice the latency, and leave B.
- One of two mirrors is promoted, and the other is rolled back to its last confirmation to N. In A, the first has lost its disk.
- S has dropped M with the risk accepted, and cannot reach it.

A group has no such case, because a restarted member needs both others.

A second review looked for evidence outside M's disk. S could call N, but must start while N is lost, and N cannot be reached in B. N could demand the same process of M, but A restarts it too. No fix is left to try.
