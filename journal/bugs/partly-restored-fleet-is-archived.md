# The times of a partly restored fleet are restorable

Status: fixed
Scripts: archive/partly-restored-fleet-is-archived

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** One store was restored, and the other stayed on its old directory. A second restore, to `latest`, had 10 bookings on one and 20 on the other, and passed the fleet check.
- **Cause:** A round was complete whenever every store had answered.
- **Fix:** A round is complete only if its stores pass `plan_fleet_check` and none awaits it. The archiver asks `GetStatus`, which nodes of 0.3.0 answer too; a new field of `GetLogEnd` would have been absent there. For a round of 0.3.0, the plan runs the same function on the bases' manifests. Those lack the waivers, so the plan takes `--waive-store`.
- **Cost:** One more call in each round to a store that has ever accepted a loss.
- **Test:** `no_time_of_a_partly_restored_fleet_or_of_a_replaced_directory_is_restorable` and `a_plan_checks_the_cuts_of_a_round_that_its_archiver_has_not_checked` in `replication/archive/ownership.rs`.
