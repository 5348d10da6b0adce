# With TLS, a member that is 250 ms away never connects

Status: fixed
Rank: 3
Scripts: core/distant-learner-never-connects

**Found by:** a model tester, on real processes.

**Severity:** outage of that member.

**Promise:** promise (a) and promise (b). docs/replication.md says that a learner "can be in another region", with no limit on the distance, and that the leader fills a returning member.

**Trigger:** plain use. A group with mutual TLS has a learner at a round trip of 270 ms, about that between Europe and Australia. The link has no loss.

**Expected:** the learner follows, as it does without TLS.
**Got:** every `add-member --learner` exits with 4: "d must run `xalog serve --peer` on an empty directory: it did not answer within 1s". It does run. With `--restart`, a learner that was added at 200 ms keeps following at 270 ms over its open connections, and never connects again after one restart. Voters use the same code.

**Runs:** 3 of 3, and 2 of 2 with `--restart`. Control (200 ms) 0 of 3; `--plaintext` at 270 ms 0 of 1.

**Cause:** `exchange_heartbeats` (`crates/xalog-replication/src/group/heartbeats.rs:22`) applies `MEMBER_HEARTBEAT_TIMEOUT` (1 s) to the whole call, which includes opening the connection (`ElectionPeer::call` in `append_connection.rs`). TCP, TLS, the preface and the heartbeat take four round trips. The timeout drops the unfinished connection, so each attempt starts again. `clients/distant-client-never-reaches-group` is the same mistake in other code.

**Fix:** `Peer::open_connection` opens the connection before the heartbeat's timeout starts. `ElectionPeer` keeps each attempt until its own `connect_timeout`, beside the newer ones, and takes the first that succeeds. A command waits for the name's lookup and for its whole attempt. One attempt at a time lost, by reading: after a partition or a change of address, the next would start up to 3 s later instead of 1 s.

**Cost:** a command for a silent address fails after 3 s instead of 1 s. A silent member has up to three pending connections from each other member.

**Test:** `a_member_whose_connections_open_more_slowly_than_a_heartbeat_times_out_joins`, which failed without the fix.

The promises:

- (a) `add-member`, `replace-member` and `remove-member` keep the store serving, may be repeated, and grow a single node without a restart, up to 16 members.
- (b) A member started on an old, damaged or empty disk is filled by the leader, and counts only once it has caught up and is admitted.
