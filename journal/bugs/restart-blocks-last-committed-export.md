# After a restart under `--outcome-retention`, `export --last-committed` fails while any two-phase branch is in doubt

Status: fixed
Scripts: proofs/restart-blocks-last-committed-export

- **Found by:** a model tester, on real processes. It was a regression of [an earlier fix](snapshot-splits-same-store-siblings.md).
- **Symptom:** the export exited with 5, even on a store that was seconds old.
- **Cause:** a vote has no age after a restart, so a snapshot took it for older than every outcome.
- **Fix:** the manifest property `uptime-bounds` has ten pairs of a sequence number and an uptime, a sixteenth of the period apart. Outcomes expire by uptime, so a pair proves that none after a vote on the same store has expired. No wall clock takes part. A store whose whole uptime is below its retained age proves that for any store's vote. [Other votes are still refused](restart-blocks-fleet-export.md).
- **Options that lost:** the vote's wall time trusts one clock. A test of whether the store has ever expired an outcome helps only in its first days.
- **Cost:** one more write of the manifest in each sixteenth of the period. Release 0.3.0 keeps and ignores the property, and old pairs stay true.
- **Changed test:** the simulation's model required the refusal of every vote from before a restart. It now requires that of exactly the votes that were in doubt while a period passed. The 40 seeds of `snapshots_show_one_instant_and_whole_transactions` have no such read, so the check of that coverage is in `snapshots_refuse_exactly_the_votes_from_before_an_expiry`, which runs only seeds with a retention period.
- **Test:** `a_vote_from_before_a_restart_is_refused_only_if_a_later_commit_may_have_expired` in `crates/xalog-engine/tests/engine/snapshots.rs`.
