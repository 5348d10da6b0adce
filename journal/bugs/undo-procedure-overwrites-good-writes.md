# The runbook's "Undoing bad writes" overwrites later good writes

Status: fixed
Scripts: tools/undo-procedure-overwrites-good-writes

- **Found by:** a model tester, on real processes.
- **Symptom:** Step 3 said that `xalog changes` lists recent writes. Without `--from` it listed none, so the import replaced a later good write. The position of the copy's export got `HISTORY_DIVERGED`, whose "nearest own position" worked, but skipped records.
- **Cause:** No step printed production's position at the cut, although the planner had it.
- **Fix:** `plan-restore` prints each store's `FEED_POSITION`, and has it in the plan's `archive.feed_positions`. The runbook starts the feed there, and keeps it running through the import. `HISTORY_DIVERGED` names the store's timeline instead of a position that looks usable.
- **Options that lost:** A start by time would use the store's clock in whole seconds, which is not the cut.
- **Cost:** The plan's table has a further column. The feed reaches back only as far as the members' history, and otherwise fails with `HISTORY_EXPIRED`.
- **Test:** `bad_writes_are_undone_from_a_side_copy_while_production_keeps_later_writes` in `crates/xalog/tests/replication/archive/runbook.rs`.
