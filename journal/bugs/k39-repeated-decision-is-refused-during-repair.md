# A repeated decision was refused during an index repair

Status: open, in part
Rank: 4
Scripts: none (K39)

- **Found by:** a model developer, who recorded it as a limit of [the index repair](../index-repair.md).
- **Symptom:** a table of outcomes is lost or damaged. Until it was repaired, a repeated `Commit` of a committed branch got `OVERLOADED`, although the brief says that it returns the original outcome. No answer was wrong.
- **Cause:** only the index says where an outcome's record is. Answering without it would take a missing entry for an unknown XID.
- **Fix:** `Commit` and `Rollback` wait for the repair, and look again every 250 ms. Two refusals remain. A repair that meets a damaged record [restores the intact outcomes](k26-repair-fails-at-dead-record.md); for any other, the wait might never end, so the error names the failure. And after 0.6 s only 512 decisions go on waiting; at first that took [30 s](decisions-stall-behind-repair.md). Letting all wait lost: the server stops reading a stream on which about 1,000 do, so repeats would keep the decisions of prepared branches out for a whole pass over the log, which is extrapolated to 1.7 hours at 2 TB. Rows in a lost table still get `OVERLOADED` until the repair ends.
- **Why some limit must remain:** the outcome is known only after the pass, and a client can send any number of repeats meanwhile. The node must hold them all, which no memory bounds, or stop reading the stream, which was built and lost, or refuse some.
- **Test:** `crates/xalog-engine/tests/engine/decisions_during_repair.rs`. `any_number_of_repeated_decisions_get_the_original_outcome` is expected to fail.
