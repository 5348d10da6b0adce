# An image from a mirror's first copy passed the test for a rollback

Status: fixed
Scripts: replication/unadmitted-mirror-image-hides-successor

- **Found by:** a model tester, on real processes.
- **Symptom:** the only mirror was rolled back to an image with an ID and a promise but no log. A replaced node filled it and served again.
- **Cause:** a copy without a tip was exempt from the test, because a mirror whose first copy was interrupted looks the same.
- **Fix:** [the rule of evidence](old-mirror-is-witness-after-restart.md) has no exemption. To tell the two apart, the node's state lists the members that it has never admitted, and a member leaves that list durably before its first admission. No successor can have started from those. The cost is one more write of the state for each new mirror. A position in the log instead of the list would miss a store that was idle since.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `an_image_from_before_the_first_copy_is_no_witness` and `a_node_restarts_without_a_decision_during_the_first_copy`.
