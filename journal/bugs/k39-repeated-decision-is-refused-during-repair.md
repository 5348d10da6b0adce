# A repeated decision was refused during an index repair

Status: open, in part
Scripts: none (K39)

- **Found by:** a model developer, who recorded it as a limit of [the index repair](../index-repair.md).
- **Symptom:** a table of outcomes is lost or damaged. Until it was repaired, a repeated `Commit` of a committed branch got `OVERLOADED`, although the brief says that it returns the original outcome. No answer was wrong.
- **Cause:** only the index says where an outcome's record is. Answering without it would take a missing entry for an unknown XID.
- **Fix:** `Commit` and `Rollback` wait for the repair, and look again every 250 ms. Two refusals remain. After a failed repair the wait might never end, so the error names the failure. And after 0.6 s only 512 decisions go on waiting; at first that took [30 s](decisions-stall-behind-repair.md). Letting all wait lost: the server stops reading a stream on which about 1,000 do, so repeats would keep the decisions of prepared branches out for a whole pass over the log, which is extrapolated to 1.7 hours at 2 TB. Rows in a lost table still get `OVERLOADED` until the repair ends.
- **Test:** `crates/xalog-engine/tests/engine/decisions_during_repair.rs`. `a_repeated_decision_gets_the_original_outcome_after_a_failed_repair` and `any_number_of_repeated_decisions_get_the_original_outcome` show the two remaining refusals, and are expected to fail. The first has the cause of [a repair that cannot finish](k26-repair-fails-at-dead-record.md).
