# After a failover, a group marks itself stale for a sibling that it has listed as abandoned

Status: open
Rank: 3
Scripts: dates/failover-forgets-refused-sibling

- **Found by:** a model tester, on real processes. Release 0.3.0 never marked a group for a sibling. It is a regression of [the dated timelines](../dated-timelines.md).
- **Symptom:** The abandoned restore's clock was ahead by more than the time between the restores. The current group refuses its client, and loses its leader. The client returns once that date has passed, and marks the group stale. `accept-data-loss` ends that and loses nothing.
- **Cause:** `record_sibling` writes only the leader's manifest, which followers get with the next checkpoint.
- **Tried:** No fix was built. Logging the sibling as a row before the refusal should fix it, and extends the format. The group's mark stays, because without it [an abandoned group gives wrong answers](abandoned-group-restore-serves.md) with right clocks.
- **Test:** The script, expected to fail.
