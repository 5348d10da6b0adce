# A successor never told a mirror that had been dropped while it was down

Status: fixed
Scripts: core1/successor-forgets-dropped-mirror, operator1/successor-never-tells-dropped-mirror

- **Found by:** two model testers, on real processes.
- **Symptom:** after a promotion or a lost disk, the dropped mirror ran beside the store and could still be promoted, without the later commits.
- **Cause:** only the node's own state listed the former members.
- **Fix:** they are part of the membership, which every mirror stores and reports.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_successor_tells_a_mirror_that_was_dropped_while_it_was_down`.
