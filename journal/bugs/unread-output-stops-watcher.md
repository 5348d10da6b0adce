# `xalog resolve --watch` silently stops resolving once its standard output is no longer read

Status: fixed
Rank: 3
Scripts: clients/unread-output-stops-watcher

**Found by:** a model tester, on real processes.

**Severity:** hang. Dead coordinators' keys stay locked, while the process looks alive.

**Promise:** promise (a) (docs/coordinator.md: `resolve --watch` finishes marked transactions "about 2 s after their votes"). The code itself says that "a closed standard output is no reason to leave keys locked", and a node survives an unread standard error (promise (b)).

**Trigger:** rare. The reader of the watcher's pipe stalls, such as a log shipper or a supervisor that never reads, and the watcher then resolves about 1,000 transactions. One coordinator's crash under load can leave that many.

**Expected:** it goes on resolving, and drops or buffers lines. **Got:** after 1,050 decisions, the next 150 orphans are still in doubt 20 s later.

**Runs:** 4 of 4; control (output to `/dev/null`) 0 of 3, with 1,800 orphans each.

**Cause:** `crates/xalog/src/commands/resolve.rs:89` prints with a blocking write, which `crates/xalog-coordinator/src/recovery/resolver.rs:89` calls on the one task that runs all scans and resolutions.

**Fix:** its lines go through a queue like that of the node's log. Beyond 1 MiB they are dropped, and standard error gets their count.

**Test:** `watcher_resolves_while_its_output_is_not_read_and_prints_its_lines_later`, which failed without the fix. The tester's script passes.

The promises:

- (a) After a coordinator dies, nodes roll back its unprepared branches within 3 s, and another coordinator or `resolve --watch` finishes its marked transactions about 2 s after their votes, without its log, if the participants answer.
- (b) Logs go to standard error, `--log-format json` writes one object a line, an unread standard error never stops the node, and a recovery of over 2 s logs its progress.
