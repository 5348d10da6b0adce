# On a full volume, `drop-mirror` fails although the reserve is unused

Status: fixed
Scripts: mirrors/drop-mirror-ignores-reserve

- **Found by:** a model tester.
- **Symptom:** with its only mirror gone and its volume full, a node could not record the drop, and answered nothing.
- **Cause:** `log/replica` was written through the plain file system.
- **Fix:** a running node writes it and its copy through the engine's file system. A starting node and the offline commands attach the reserve for that write.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `the_only_mirror_can_be_dropped_while_the_volume_of_the_node_is_full`.
