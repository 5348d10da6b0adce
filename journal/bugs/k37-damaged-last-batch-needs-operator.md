# A store whose only mirror has a damaged last batch waits for the operator

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: none (K37)

- **Found by:** the simulation before 0.2.0.
- **Symptom:** the only mirror stops, and its last confirmed batch is damaged. When it returns, requests wait until the operator drops it with `--accept-split-brain-risk` and adds it again, although 0.2.0 promised that a damaged mirror is repaired. Nothing is lost.
- **Cause:** it looks like a rolled-back mirror, which may have forgotten its promise to a successor.
- **Tried:** 0.2.0 took remains of the batch for evidence, and needed the operator only if none were left. That [let a replaced node serve old rows](k6-image-with-torn-batch.md), so now any damage to that batch needs the operator. A second mirror that counts avoids it.
- **Test:** `the_only_follower_is_repaired_after_damage_to_its_last_batch` in `crates/xalog-simulation/tests/simulation/followers/damage.rs`. Of two voters, a successor needs both votes, so the proof below does not apply.

## Proof

The node N sends the batch b to its only mirror M, gets the confirmation, and loses the connection.

- **A.** M stops. One sector of b reverts to its earlier content, as after a lost write. M restarts.
- **B.** An image of M is taken during the write of b, before that sector. A successor fences M and commits. M restarts on the image.

N and M's disk are equal in both, and N must not serve in B. A receipt that M syncs after b would move the problem to the receipt, at twice the latency. Damage that no torn write could leave, such as one flipped bit, could be told from B only by assuming what an unwritten sector of a recycled segment holds, and how a device tears a write. No fix is left to try.

K37 lists two more refusals. An old node's disk with unconfirmed last records is refused if another has served since, because [they may have been acknowledged](k7-short-tail-is-discarded.md). And `add-mirror` can demand an empty directory after a failed startup of a node without mirrors, which was not checked again.
