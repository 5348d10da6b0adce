# A mirror's image from during its last confirmed batch was not recognized as old

Status: fixed
Scripts: mirrors/known-k6-image-with-torn-batch (K6)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** a replaced node took the partial batch for damage, repaired its only mirror and served old rows.
- **Cause:** remains of a batch counted as evidence, so that damage to the last batch needed no operator.
- **Fix:** only an intact batch [is evidence](old-mirror-is-witness-after-restart.md), and the length of a torn tail is no longer tracked. The cost: an only mirror whose last confirmed batch is damaged must be dropped and added again. Comparing sectors with the node's copy would tell most bit flips from unwritten blocks, but it is a guess, and not a proof.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_rejoin.rs`, `the_only_mirror_needs_a_decision_after_damage_to_its_last_batch`, which replaces a test of the opposite.
