# With TLS, a Python client that is 280 ms away never connects to a group, nor does a Rust client at 360 ms

Status: fixed
Rank: 3
Scripts: clients/distant-client-never-reaches-group

**Found by:** a model tester, on real processes.

**Severity:** outage of distant clients and commands. No option helps.

**Promise:** no number. docs/replication.md: "Clients take the addresses joined by `+` and follow the leader". Only fleet snapshots state a limit on the client's distance, and a single node at the same distance works.

**Trigger:** plain use over an intercontinental or satellite link, with mutual TLS. A proxy adds the delay, and one round trip for TCP's handshake.

**Expected:** the read succeeds, given a `request_timeout` of 15 s. **Got:** "no member leads", with "Deadline Exceeded" or "no response" for all three healthy members, on every retry.

**Runs:** 3 of 3 for both clients; control (150 ms) 0 of 3.

**Cause:** each probe of a member has a fixed timeout of 1 s, which must cover TCP, TLS and the request: `clients/python/src/xalog/_members.py:22` and `crates/xalog-client/src/members.rs:178`. That is three round trips in Rust, and apparently four with gRPC's wait for HTTP/2 settings. A timeout closes the connection, so the next probe starts from nothing. journal/names.md describes the same failure in cold JVMs, which was fixed only in Java.

**Fix:** as in Java, a member's oldest probe stays open until the search ends, and a new connection is tried beside it each second. A longer timeout for every probe lost, by reading: after a partition, a search would wait for TCP's backoff. A connection and its first request must still fit in the search's 3 s, which Rust's `connect_timeout` sets.

**Test:** `a_client_whose_connections_open_more_slowly_than_a_probe_times_out_finds_the_leader` and its Python version, which failed without the fix. The tester's script passes.
