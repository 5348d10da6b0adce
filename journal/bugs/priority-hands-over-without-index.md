# A healthy leader hands over to a `--leader-priority` voter that has no index yet, and the store stops for a whole rebuild

Status: open
Rank: 3
Scripts: groups/priority-hands-over-without-index

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage. It is 0.2 to 0.5 s for the script's 1.5 million rows, and grows with the log.

**Promise:** promise (a), promise (b), promise (c) (docs/replication.md: a voter takes over once it "has kept up"; the new leader "has little left to recover").

**Trigger:** plain use. The operator follows docs/runbook.md for a damaged index file: deletes `index/` and starts the member. It has `--leader-priority 1`, and its tables take more than 2 s to arrive (here on a link of 8 MiB/s).

**Expected:** the handover waits until the member has installed an index. **Got:** it counts as soon as its log is current. The leader hands over 2 s later, and the successor logs `was_rebuilt=true`: it has read the whole log while nothing was served.

**Runs:** 4 of 4; control (`index/` is kept) 0 of 4, with a recovery of 3 to 37 ms.

**Cause:** `has_caught_up` (`xalog-replication/src/control.rs`) considers only the log's tip, and no heartbeat says whether a checkpoint is installed. `plan_transfer` (`control/leader_health.rs:214`), `compute_rank` and `--safe-to-stop` all rely on it.

**Suggested fix:** announce a missing checkpoint in the heartbeat, and choose such a member only if no other can lead.

**Test:** [`reproductions/groups/priority-hands-over-without-index`](../../reproductions/groups/priority-hands-over-without-index/run), which is expected to fail.

The promises:

- (a) With 5,000 prepared branches, a restart does not replay the whole log, and restores their locks before the first new request.
- (b) Another member serves about 0.5 s after a leader's failure, later under overload or with a checkpoint above 32 MiB.
- (c) `transfer-leadership` moves the leadership once, a leader hands over on SIGTERM, and a voter with a higher `--leader-priority` takes over after keeping up for 2 s unless it is or recently was slow.
