# A restore can lack a booking that was acknowledged just before the printed time

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and [the journal](../restore-check.md) of 0.3.0.
- **Symptom:** A restore lacked a booking that was acknowledged 428 ms before the only time that the plan printed.
- **Cause:** A round reads the stores over an interval, and the plan printed only its end, after which the restore has nothing.
- **Fix:** The plan also prints the previous round's time, before which it has everything. One time for both would need a pause of all stores, and printing only the earlier one would restore bad writes from after it.
- **Test:** `a_plan_prints_a_time_from_before_its_round_has_read_any_position` in `replication/archive/restore.rs`.
