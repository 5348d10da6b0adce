# After a restart under `--outcome-retention`, a fleet's `export --last-committed` fails while a branch is in doubt

Status: open
Rank: 4
Scripts: proofs/restart-blocks-last-committed-export

- **Found by:** a model developer, as the rest of [the bug of one store](restart-blocks-last-committed-export.md). That script has one store, and passes.
- **Symptom:** a snapshot refuses the keys of a young vote from before its store's restart, if another of its stores has run for half of the period. Release 0.3.0 flagged them if that store had a vote too. A store of that age also refuses its own votes from before its upgrade from 0.3.0, which saved no `uptime-bounds`.
- **Cause:** one store's uptime does not bound the time for which another has run. The other store's own vote proves nothing, because it may be a late duplicate.
- **Considered, and not built:** the other store's present time against the vote's. If the voter's clock was ahead at the vote, and has been corrected, both clocks show an old vote as young, and the snapshot hides half of a commit.
- **Proof, for the records of today:** that run and one with a young vote have the same vote, the same clocks and no outcome on the other store. Only the second may show the key's old value.
- **Checked:** A second reader (a model) has checked that proof. It needs a store that has expired some outcome in both runs, as a busy one of that age has. It also needs a restart, across which only the wall clock measures the downtime.
- **Left to try:** a second wall clock's time in each vote, as in a Java context, which needs a new record.
- **Test:** `a_fleet_snapshot_flags_a_young_vote_from_before_a_restart` in `crates/xalog-engine/tests/engine/snapshots.rs` is expected to fail.
