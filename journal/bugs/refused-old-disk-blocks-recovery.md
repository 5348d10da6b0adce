# The point of a refused old disk enters later votes, which nobody can then resolve

Status: fixed
Scripts: coordinator/refused-old-disk-blocks-recovery

- **Found by:** a model tester.
- **Symptom:** A coordinator opened beside an old disk, and worked on after the right one returned. When it died, its marked transactions stayed in doubt for good.
- **Cause:** A voter's point could come from the first probe, which presents no known point and so accepts any disk.
- **Fix:** Only a stream's handshake supplies the point, and the first transactions wait for it. Every stream now connects at once, so each also learns its group's members. Cost: one round trip after `open`.
- **Caused a bug:** when that wait failed, `commit_one_phase` tried to settle a branch that did not exist yet, and panicked in 5 of 80 chaos runs. It now settles only a request that it has sent; `disk_that_lacks_a_one_phase_commit_is_refused` covers that.
- **Test:** `crates/xalog-coordinator/tests/in_process/pins.rs`, `refused_old_disk_leaves_no_point_in_later_votes`.
