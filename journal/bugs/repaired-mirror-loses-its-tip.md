# A node accepted any image of a mirror that it was repairing

Status: fixed
Scripts: none

- **Found by:** a model reviewer, by reading. A simulation then showed it.
- **Symptom:** a damaged mirror is rolled back during its repair, to any image from the node's epoch. The node filled and used it without a witness. Had a successor used that mirror meanwhile, the replaced node would have served old rows.
- **Cause:** the handshake recorded the damaged copy's tip, which is `None`, as all that the mirror had to show.
- **Fix:** it records the last intact batch instead, until the copy is discarded for space. The cost: each new session of a repair asks the other mirror, as the first did.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `a_mirror_that_is_rolled_back_during_its_repair_is_no_witness`.
