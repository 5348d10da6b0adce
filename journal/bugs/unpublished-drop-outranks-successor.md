# A drop that no mirror had stored hid a mirror of the successor

Status: fixed
Scripts: mirrors/unpublished-drop-outranks-successor

- **Found by:** a model tester, on real processes.
- **Symptom:** a node dropped one of two mirrors and died before the other knew. Its successor used both, and acknowledged through the dropped one. The old node then started with the other alone, and lost those commits. No disk lost anything.
- **Cause:** the highest version of the membership was taken for the latest, although a later epoch had started from a lower one.
- **Fix:** a mirror that has promised a later epoch than the one that chose the latest membership holds the membership with which that epoch started. A startup asks those members too.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_drop_that_no_mirror_has_stored_does_not_hide_a_mirror_of_the_successor`, and `WITHOUT_PROMISED_MEMBERS` in `membership.pml`, whose drop had always emptied the mirror.

Groups renew the version at each election instead. Here that lost twice. Renewing it with the promise is unsafe: an aborted start leaves an outdated list with the highest version on one mirror. Renewing it afterwards needs a write on the node at every start, which a full volume refuses.
