# A follower's restart with SIGTERM stops the store if the leader cannot reach the other follower

Status: open
Rank: 3
Scripts: shutdowns/restart-beside-cut-link-stops-store

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage; nothing is lost. A regression of df789fa9 against 4b6e54d2, whose stop notice covered it. 0.3.0 has it too.

**Promise:** promise (a), and docs/replication.md: "A survivor that gets SIGTERM and could not return without it waits up to 5 s, until it answers or is demoted."

**Trigger:** only the link between leader A and follower C is cut. B gets SIGTERM, and restarts at once.

**Expected:** the store serves once B is back, as it does if C is cut off from both (`--control`).
**Got:** B exits within 0.1 s, and is never admitted. No put succeeds for the 15 s that the script waits, although all three run and B reaches both others. `transfer-leadership --to B` exits with 4. A restart of A ends the outage (`--transfer`), which the manual does not say.

**Runs:** RUNS

**Cause:** a witness must answer the *leader* (`has_witnesses`), but B counts the voters that answer *B* (`lacks_restart_witnesses`), and its view also prevents the demotion (`is_silent_for_other_voters`). Afterwards A stays the leader, because `check_leader_health` counts the unadmitted B as an answering voter.

**Suggested fix:** a leader steps down if it has neither a write quorum of admitted voters nor witnesses, while an unadmitted follower reaches an election quorum (its `silent_ids` show that). B then wins with three votes. That also covers a crash of B.

**Test:** [`reproductions/shutdowns/restart-beside-cut-link-stops-store`](../../reproductions/shutdowns/restart-beside-cut-link-stops-store/run), which is expected to fail.

The promises:

- (a) A voter unreachable for 3 s is demoted, after which either or both survivors of three may restart, and it votes again as soon as it answers; a restart before the demotion waits for the failed member or an operator.
