# No resolver finishes or reports a one-sync booking that began before its JVM had reconnected to a store with an accepted loss

Status: open
Rank: 3
Scripts: evidence/vote-with-point-before-loss-is-never-resolved

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage: an acknowledged booking stays locked and invisible.

**Promise:** promise (a) and promise (b): another JVM or `resolve --watch` finishes a dead JVM's commit within 5 s, or logs that it needs an operator.

**Trigger** (rare): store B runs `accept-data-loss`, which loses nothing that the JVM has seen. The runbook's procedure for a lost majority leaves the managers running. A booking under `Retries` waits for B's new connection, both stores vote, `commit()` returns, and the JVM dies before its commits arrive.

**Expected:** the booking commits.

**Got:** after 30 s of `resolve --watch` and a restarted JVM, both branches are in doubt, and neither process has logged anything. `xalog transaction` says "unknown".

**Runs:** 5 of 5; 0 of 4 if the JVM reconnects first; 0 of 3 with `--no-loss`.

**Cause:** the voter's point is the closed stream's (`OneSyncCommit.java:115`). B's `GetBranch` has no `may_have_lost_records`, because the vote follows the loss (`crates/xalog-engine/src/xa/queries.rs:112`). Its conditional rollback gets `STALE_STORE`, because the point precedes it (`xa/vote_fence.rs:104`). Both resolvers take that for an old disk, and wait (`MarkedTransaction.java:137`, `protocol/one_sync.rs:183`).

**Suggested fix:** take the point from the stream that carries the vote, and set `is_loss_accepted` in that refusal, so that resolvers report it.

**Test:** [`reproductions/evidence/vote-with-point-before-loss-is-never-resolved`](../../reproductions/evidence/vote-with-point-before-loss-is-never-resolved/run), which is expected to fail.

The promises:

- (a) Another fleet with a client of each store finishes a dead or paused JVM's one-sync commit within 5 s if all stores answer, or about 12 s later if a leader lost power with nearly all JVMs.
- (b) After a coordinator dies, nodes roll back its unprepared branches within 3 s, and another coordinator or `resolve --watch` finishes its marked transactions about 2 s after their votes, without its log, if the participants answer.
