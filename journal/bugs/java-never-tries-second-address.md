# The Java client never reaches a node's second IP address while the first is silent

Status: fixed
Rank: 3
Scripts: contracts/java-never-tries-second-address

**Found by:** a model tester, on real processes.

**Severity:** outage.

**Promise:** no number. docs/deployment.md, "Host names", permits names as endpoints, and `NodeChannel` says that it tries the addresses in order.

**Trigger:** rare. A name has two addresses, and the first drops packets, as when one network of a machine or one zone of a load balancer is down. The resolver keeps their order.

**Expected and got:** the client should connect to the second address. Every request for 70 s fails with `UNAVAILABLE: no response within the request timeout`, although the node is healthy.

**Runs:** 3 of 3. If the first address refuses connections instead, 0 of 3: the read takes about 1 s.

**Cause:** `clients/java/client/src/main/java/io/xalog/client/NodeChannel.java:61` keeps Netty's connect timeout of 30 s, and only its expiry moves on to the next address (line 71). The handshake's timeout of 10 s closes the channel earlier, and each new channel starts at the first address. The Rust client divides its timeout among the addresses (`host_cache.rs`).

**Fix:** a name's addresses share a connection timeout of 3 s, as in the Rust client.

**Test:** `silentFirstAddressIsLeftBeforeTheHandshakeTimesOut`, which failed without the fix. The tester's script passes.
