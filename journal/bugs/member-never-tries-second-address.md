# Members never try a name's second IP address while the first is silent

Status: fixed
Rank: 3
Scripts: core/member-never-tries-second-address

**Found by:** a model tester, on real processes.

**Severity:** outage. The group runs without that voter, and stops at the next failure.

**Promise:** promise (a) and promise (b) (docs/replication.md: members may restart on other IP addresses; three voters go on without any one member).

**Trigger:** an ordinary fault. A follower restarts on a new IP address. Its name has two A records, and the resolver returns the old, silent one first. A host with two interfaces of which one is down has the same records. TLS is not needed.

**Expected:** the others reach it at its second address, as `xalog status` does by the same name.
**Got:** it stays `unreachable` and `demoted` for 40 s, with "it did not answer within 1s". When the leader is then killed, no put succeeds, although two of three members run.

**Runs:** 3 of 3; control (the new address first) 0 of 2.

**Cause:** `HostCache::connect_socket` divides `connect_timeout` (3 s) among the addresses, so the second is tried after 1.5 s. `exchange_heartbeats` (`crates/xalog-replication/src/group/heartbeats.rs:22`) drops the attempt after 1 s, and the next starts with the first address again. `clients/rust-group-never-tries-second-address` has another timeout, so its fix may not cover this.

**Fix:** that of [the distant member](distant-learner-never-connects.md).

**Test:** `a_member_whose_connections_open_more_slowly_than_a_heartbeat_times_out_joins`, which failed without the fix.

The promises:

- (a) Members may restart on other IP addresses, each other's included, and a slow name server delays no failover.
- (b) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
