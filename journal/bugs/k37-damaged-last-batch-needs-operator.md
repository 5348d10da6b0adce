# A store whose only mirror has a damaged last batch waits for the operator

Status: open
Scripts: none (K37)

- **Found by:** the simulation before 0.2.0.
- **Symptom:** the only mirror stops, and its last confirmed batch is damaged. When it returns, requests wait until the operator drops it with `--accept-split-brain-risk` and adds it again, although 0.2.0 promised that a damaged mirror is repaired. Nothing is lost.
- **Cause:** it looks like a rolled-back mirror, which may have forgotten its promise to a successor.
- **Tried:** 0.2.0 took remains of the batch for evidence, and needed the operator only if none were left. That [let a replaced node serve old rows](k6-image-with-torn-batch.md), so now any damage to that batch needs the operator. A second mirror that counts avoids it.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, `the_only_mirror_is_repaired_after_damage_to_its_last_batch`, which is expected to fail.

K37 lists two more refusals, which have no test here. An old node's disk with unconfirmed last records is refused if the mirrors have changed since; that is a promised guard, because a dropped mirror may have confirmed them. And `add-mirror` can demand an empty directory after a failed startup of a node without mirrors, which was not checked again.
