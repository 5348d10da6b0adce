# The Rust client never reaches a group through a name's second IP address while the first is silent

Status: fixed
Rank: 3
Scripts: clients/rust-group-never-tries-second-address

**Found by:** a model tester, on real processes.

**Severity:** outage of Rust clients, coordinators and commands that need a new connection.

**Promise:** no number. docs/deployment.md, "Host names", permits names for members and endpoints, and `HostCache::connect_socket` divides its timeout among a name's addresses. A single node with the same name is reached.

**Trigger:** rare. The members' names have two addresses of one family, and the first drops packets, as when one of two networks is down. The script replaces the name server with a preloaded `getaddrinfo`.

**Expected:** `xalog put` succeeds. **Got:** exit status 6, "no member leads (…: no response …)", each time, although the group serves. If only the leader's first address is silent, it hands over, which hides the bug.

**Runs:** 3 of 3; control (the first address refuses connections) 0 of 3.

**Cause:** `crates/xalog-client/src/host_cache.rs:123` gives each of two addresses half of `connect_timeout`, 1.5 s. `members.rs:178` cancels the probe after `MEMBER_PROBE_TIMEOUT`, 1 s, and the next probe starts at the first address again.

**Fix:** that of [the distant client](distant-client-never-reaches-group.md).

**Test:** `a_client_whose_connections_open_more_slowly_than_a_probe_times_out_finds_the_leader`, which failed without the fix. The tester's script passes.
