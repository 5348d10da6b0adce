# A restarted, replaced node took a rolled-back mirror for a witness

Status: fixed
Scripts: mirrors/old-mirror-is-witness-after-restart

- **Found by:** a model tester, on real processes.
- **Symptom:** one of two mirrors was promoted, and the other rolled back to any image from the old node's epoch. The old node started again, served old rows and acknowledged writes.
- **Cause:** a mirror was a witness unless something spoke against it, and a startup looked for a rollback only with exactly one member.
- **Fix:** one rule of positive evidence, for startups and sessions, with any number of mirrors. A member is a witness only if it shows its ID, its promise and, intact, the last batch that it is known to have confirmed. A running node knows that batch for each mirror. A starting one knows only from its own log what some mirror confirmed, so it needs a member that has all of that. The cost: a node that restarts while the mirror with the latest batches is gone, and the other lags, needs `--accept-split-brain-risk`. I rejected a further case, "two members that both kept their promises", which is safe with one fault but was how the special cases began.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_rolled_back_mirror_is_no_witness_after_a_restart`; the `--mirrored` simulation, which rolls a mirror back under a replaced node, running or restarted; and `WITHOUT_CONFIRMED_BATCHES` in `membership.pml`.

The model's search with a rollback found one more schedule: the replaced node sees its successor's promise on the intact mirror and takes the store back, but only the rolled-back one had the successor's commit. That start does without the successor's disk, so two copies have lost the record. It now waits if the intact mirror has any batch of the later epoch, which proves that the other has lost a promise (`a_replacement_waits_for_a_mirror_that_lacks_the_promise_of_the_latest_log`). Without such a batch, the disks are those of an aborted start.

An image that has every such batch still passes: see [K8](k8-mirror-rolled-back-to-replacement.md).
