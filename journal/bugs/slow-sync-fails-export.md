# Five seconds of slightly slow syncs on the leader fail a running export or backup, and the export loses all its rows

Status: open
Rank: 3
Scripts: known/slow-sync-fails-export

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of exports and backups. A regression: both finish with 0d4ad8fc.

**Promise:** promise (a) and promise (b); promise (c) and promise (d) describe the two halves.

**Trigger:** an ordinary fault. The leader's syncs take 20 ms longer for 5 s, under a light load. The command is slowed with signals, so that 150 MB stand for a large store.

**Expected:** the command finishes, since no member has failed.

**Got:** the leader hands over; one logged "slow, with a delay of 7 ms". The export exits with 5, and the next run discards its rows. With the same fault in each run, three successive exports failed in 16 runs. Backups fail too, but resume.

**Runs:** the export failed in 21 of 23 runs, and the backup (`--command=backup`) in 2 of 2. Without the delay (`--control`), 0 of 1 each. With 0d4ad8fc's binary (`--previous-release`), 0 of 1 export and 0 of 2 backups.

**Cause:** crates/xalog-replication/src/control/degradation.rs ignores open snapshots and backups, and both end with the leadership.

**Suggested fix:** while one is open, require the 50 ms that a catch-up does. Or let a member that steps down in good order keep serving its snapshots and pinned files.

**Test:** [`reproductions/known/slow-sync-fails-export`](../../reproductions/known/slow-sync-fails-export/run), which is expected to fail.

The promises:

- (a) Import and export work on a running node and resume when repeated after a failure, and behind an in-doubt lock they exit with 5 after `--retry-timeout` and name the branch.
- (b) A backup is taken while nodes serve, and has every commit acknowledged before the command began, the in-doubt branches, the outcomes and the index.
- (c) A leader whose delay exceeds three times that of most voters plus 5 ms, or that most client hosts cannot reach, hands over after about 3 s, unless only its reads are slow or only its client links lose some packets.
- (d) Export files keep the suffix `.partial` until all are complete, an interrupted export's snapshot is kept for an hour, and after its expiry the command exits with 5 and the next run says that it starts again.
