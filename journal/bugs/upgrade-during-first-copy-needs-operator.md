# An upgrade from 0.2.0 during a mirror's first copy needs the operator

Status: open
Scripts: mirrors2/upgrade-during-first-copy-needs-operator

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** the first start with the new binary waits until the mirror is dropped and added again. Nothing is lost.
- **Cause:** 0.2.0 did not record which members it had never admitted, so the mirror looks like [an old image](unadmitted-mirror-image-hides-successor.md).
- **Tried:** taking every member of an old state file for new would start without the operator, but a replaced node that is started with the new binary could then serve old rows. I kept the refusal, and the upgrade's first step now waits for the copy.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, `a_node_that_is_upgraded_during_the_first_copy_starts_without_a_decision`, which is expected to fail. It runs today's code throughout, and cuts the node's state file down to the fields of 0.2.0. The refusal itself is `an_image_from_before_the_first_copy_is_no_witness` in `mirror_evidence.rs`.

## Proof

The node N of 0.2.0 fills its only mirror M. An image of M is taken meanwhile, and N writes nothing more.

- **A.** N is stopped during the copy, and upgraded.
- **B.** The copy ends, and M is admitted, which 0.2.0 does not record on N. N stops. A successor starts from M and commits. M is rolled back to the image, and N is started with the new binary.

Both disks are equal in A and B, and B has one fault. So the start must wait in both. No fix is left to try.
