# Under Atomikos, a timed-out transaction of one fleet starts a two-phase commit, which no other resolver finishes

Status: open
Rank: 3
Scripts: followup/atomikos-timeout-prepares-two-phase

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of its keys until that JVM returns. Without a disk, a misleading error.

**Promise:** promise (a) and promise (b), docs/java-client.md: a transaction of one fleet needs no log, and another fleet finishes it within 5 s.

**Trigger:** the application commits after the timeout.
1. Rare: the session was enlisted in the last second, so the branches are still active, and the JVM dies between their votes and the rollback.
2. Plain use: any timeout with `xalog.diskless` (`run --diskless`).

**Expected:** a rollback without a vote, reported as a timeout.

**Got:** in case 1, both stores have a vote under Atomikos's XID, still locked after 20 s of `resolve --watch`. In case 2, "a transaction can have only one resource ...; to use more, unset it".

**Runs:** 3 of 3 in each case; 0 of 4 before the timeout (`--control`).

**Cause:** the timeout adds a `RollbackOnlyParticipant`, so Atomikos prepares. `CoordinatorObserver.preEnter` (`CoordinatorObserver.java:63`) treats it as a second resource.

**Suggested fix:** fail in `preEnter` with a timeout's message if that participant is present.

**Test:** [`reproductions/followup/atomikos-timeout-prepares-two-phase`](../../reproductions/followup/atomikos-timeout-prepares-two-phase/run), which is expected to fail.

The promises:

- (a) A fleet transaction of up to 146 stores without another resource commits with one sync and no log write, and after `commit()` returns, every later read sees it.
- (b) Another fleet with a client of each store finishes a dead or paused JVM's one-sync commit within 5 s if all stores answer, or about 12 s later if a leader lost power with nearly all JVMs.
