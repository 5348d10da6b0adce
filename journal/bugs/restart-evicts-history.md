# A restart during a snapshot evicts the recent history, so a consumer gets `HISTORY_EXPIRED`

Status: open
Rank: 4
Scripts: fragments/restart-evicts-history

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** the error is explicit, and the consumer must load a new snapshot. Incomplete fix of snapshot-release-evicts-history (d3e47dae), and no regression.

**Promise:** promise (a). docs/change-feed.md: "The history survives restarts and failovers", and a `--history-size` of the log's rate times the consumer's outage suffices. journal/bugs/snapshot-release-evicts-history.md: a segment takes its position "whenever its pins end".

**Trigger (ordinary operation):** a node restarts while a snapshot pins more than `--history-size` of cleaned segments. The consumer is independent of the snapshot.

**Expected:** a position with 12 MiB of lag stays valid under a history of 48 MiB, as it was before the restart.
**Got:** `HISTORY_EXPIRED` after the restart.

**Runs:** 2 of 2 on 37dfbd4d. `--control` (release, then restart) 0 of 1. `--failover` (a handover instead of the restart) 0 of 1.

**0.3.0:** has it too, 1 of 1.

**Cause:** the removal time of a pinned segment is only in memory. `History::from_file_names` gives each pending segment `None`, so `add_to_history` makes it the newest file.

**Suggested fix:** set the file's modification time in `add_pending_segments`, and take it as the removal time at startup. Or add this trigger to the open bug old-segments-displace-history, whose suggested fix covers it, and correct "whenever its pins end".

**Test:** [`reproductions/fragments/restart-evicts-history`](../../reproductions/fragments/restart-evicts-history/run), which is expected to fail.

The promises:

- (a) History is kept up to `--history-retention` (24 h), `--history-size` (1 GiB; 0 keeps none) and half of the free space, survives restarts and failovers, may be deleted at any time, and is dropped before any write is refused.
