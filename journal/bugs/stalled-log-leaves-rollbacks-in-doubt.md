# After a stall of the coordinator's disk and its crash, rolled-back branches stay locked

Status: fixed
Scripts: witnesses/stalled-log-leaves-rollbacks-in-doubt

- **Found by:** a model tester, on real processes. It was a regression of [the logged releases](disk-reverted-with-coordinator-log.md).
- **Symptom:** The log's disk stalled for 23 s while a node was down, and the coordinator was killed. `resolve` exited with 9, and left 1 to 5 branches to an operator.
- **Cause:** The coordinator released outcomes although the record of them had timed out, and its next run took those releases for the proof that the log is a copy.
- **Fix:** Nothing is released before its record is durable.
- **Cost:** While a coordinator's log is stalled, full or failed, the nodes keep its outcomes, as they do while it is down.
- **Option that lost:** Releasing anyway while every store answers leaves a window after each reconnection, and is one more special case.
- **Test:** `no_outcome_is_released_while_the_log_cannot_record_it`, which failed without the fix.
