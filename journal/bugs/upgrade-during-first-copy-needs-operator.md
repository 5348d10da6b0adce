# An upgrade from 0.2.0 during a mirror's first copy needs the operator

Status: fixed; [mirror mode is withdrawn](../mirror-withdrawal.md)
Scripts: mirrors2/upgrade-during-first-copy-needs-operator

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** the first start with the new binary waits until the mirror is dropped and added again. Nothing is lost.
- **Cause:** 0.2.0 did not record which members it had never admitted, so the mirror looks like [an old image](unadmitted-mirror-image-hides-successor.md).
- **Tried:** taking every member of an old state file for new would start without the operator, but a replaced node that is started with the new binary could then serve old rows. I kept the refusal, and the upgrade's first step now waits for the copy.
- **Test:** `a_mirror_whose_first_copy_was_interrupted_is_filled` in `crates/xalog/tests/replication/conversion.rs`.

## Proof

The node N of 0.2.0 fills its only mirror M. An image of M is taken meanwhile, and N writes nothing more.

- **A.** N is stopped during the copy, and upgraded.
- **B.** The copy ends, and M is admitted, which 0.2.0 does not record on N. N stops. A successor starts from M and commits. M is rolled back to the image, and N is started with the new binary.

Both disks are equal in A and B, and B has one fault. So the start must wait in both. No fix is left to try.
