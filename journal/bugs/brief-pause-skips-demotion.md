# Beside a silent voter, a SIGTERM during a pause of 0.8 s of the other survivor skips the demotion, and the store stops

Status: open
Rank: 3
Scripts: shutdowns/brief-pause-skips-demotion

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage; nothing is lost. A regression against 0.3.0. 4b6e54d2, with stop notices, has it too.

**Promise:** promise (a), and docs/replication.md: "A survivor that gets SIGTERM and could not return without it waits up to 5 s, until it answers or is demoted."

**Trigger:** C has been silent for any time. A is paused for 0.8 s, and B gets SIGTERM 0.5 s into that pause. B then restarts. With `--leader`, A and B swap roles.

**Expected:** B waits, A resumes 0.3 s later and demotes C, and the store serves once B is back.
**Got:** B exits with 0, without the wait and without the timeout warning. Its next process shows "it is admitted only after more voters confirm this leader". No put succeeds for the 15 s that the script waits; the store needs C or `admit-member --accept-data-loss-risk`.

**Runs:** RUNS

**Cause:** `should_delay_shutdown` (`control/shutdown.rs`) requires a write quorum of *responsive* admitted voters, and `prepare_shutdown` stops waiting the first time that it is false. A peer is unresponsive after 0.4 s without a reply, or after one failed call.

**Suggested fix:** count a peer whose latest heartbeat was admitted, unless `has_lost_admission` holds for it. The timeout of 5 s bounds the wait. Warn whenever a member exits although it lacks restart witnesses.

**Test:** [`reproductions/shutdowns/brief-pause-skips-demotion`](../../reproductions/shutdowns/brief-pause-skips-demotion/run), which is expected to fail.

The promises:

- (a) A voter unreachable for 3 s is demoted, after which either or both survivors of three may restart, and it votes again as soon as it answers; a restart before the demotion waits for the failed member or an operator.
