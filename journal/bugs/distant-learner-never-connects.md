# With TLS, a member that is 250 ms away never connects

Status: open
Rank: 3
Scripts: core/distant-learner-never-connects

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of that member.

**Promise:** promise (a) and promise (b). docs/replication.md says that a learner "can be in another region", with no limit on the distance, and that the leader fills a returning member.

**Trigger:** plain use. A group with mutual TLS has a learner at a round trip of 270 ms, about that between Europe and Australia. The link has no loss.

**Expected:** the learner follows, as it does without TLS.
**Got:** every `add-member --learner` exits with 4: "d must run `xalog serve --peer` on an empty directory: it did not answer within 1s". It does run. With `--restart`, a learner that was added at 200 ms keeps following at 270 ms over its open connections, and never connects again after one restart. Voters use the same code.

**Runs:** 3 of 3, and 2 of 2 with `--restart`. Control (200 ms) 0 of 3; `--plaintext` at 270 ms 0 of 1.

**Cause:** `exchange_heartbeats` (`crates/xalog-replication/src/group/heartbeats.rs:22`) applies `MEMBER_HEARTBEAT_TIMEOUT` (1 s) to the whole call, which includes opening the connection (`ElectionPeer::call` in `append_connection.rs`). TCP, TLS, the preface and the heartbeat take four round trips. The timeout drops the unfinished connection, so each attempt starts again. `clients/distant-client-never-reaches-group` is the same mistake in other code.

**Suggested fix:** open the connection outside the heartbeat's timeout, under its own `connect_timeout`, and keep an attempt running across heartbeats. That also fixes `member-never-tries-second-address` and `slow-lookup-fails-add-member`.

**Test:** [`reproductions/core/distant-learner-never-connects`](../../reproductions/core/distant-learner-never-connects/run), which is expected to fail.

The promises:

- (a) `add-member`, `replace-member` and `remove-member` keep the store serving, may be repeated, and grow a single node without a restart, up to 16 members.
- (b) A member started on an old, damaged or empty disk is filled by the leader, and counts only once it has caught up and is admitted.
