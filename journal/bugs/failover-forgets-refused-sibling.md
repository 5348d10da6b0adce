# After a failover, a group marks itself stale for a sibling that it has listed as abandoned

Status: fixed
Scripts: dates/failover-forgets-refused-sibling

- **Found by:** a model tester, on real processes. It was a regression of [the dated timelines](../dated-timelines.md).
- **Symptom:** The abandoned restore's clock was ahead by more than the time between the restores. The current group refused its client, and lost its leader. The client returned once that date had passed, and marked the group stale.
- **Cause:** `record_sibling` writes only the leader's manifest, which followers get with the next checkpoint.
- **Fix:** A group's leader also logs the sibling as a row, and the refusal waits for that. The row has the form of another store's timeline, which release 0.3.0 accepts, so it needs no `finalize-upgrade`.
- **Cost:** One record for each sibling, up to 256 on a timeline.
- **Test:** `a_later_leader_refuses_only_the_client_of_a_sibling_that_its_predecessor_has_refused` in `end_to_end/fleet/timelines.rs`.
