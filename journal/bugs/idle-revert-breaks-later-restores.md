# A store that loses only markers breaks later restores

Status: fixed
Scripts: archive/idle-revert-breaks-later-restores

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** An idle node returned on a copy with every record. `verify` listed the later times, and their restore exited with 8.
- **Cause:** A base ends with the markers after its last record, and the archiver and `verify` compared only positions.
- **Fix:** Both compare a base's end with the chunk of the next record. The archiver then reports a gap and takes a new base, and `verify` omits the times of a base that its chunks do not continue. Dropping the markers in `restore` would also have saved such times of 0.3.0, but must truncate a base's segments and incarnations, and was not built.
- **Test:** `a_store_that_loses_only_the_markers_of_its_base_gets_a_new_base` in `replication/archive/ownership.rs`.
