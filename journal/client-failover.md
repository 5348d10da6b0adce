# Clients of a group

After a machine's loss, Java clients needed 20 s to reach its successor through DNS. The goal is 1 s, of which the election takes about 400 ms, and 100 ms for a planned transfer.

## The design

All three clients work alike.

- **Search.** Poll every known address independently with a unary `GetStoreInfo`, and open the stream on the connection that succeeds. The interval is 5 ms, or 5% of the search so far. The probe has no known point and no session, so it can neither mark a deposed leader stale nor revoke a session.
- **Addresses** are the configured ones, the latest `member_addresses` (refreshed every second), and the hint with the highest epoch.
- **Failure detection.** After 200 ms without a response, the search runs beside the open stream. Only a later incarnation closes that stream, so a wrong suspicion loses no request.
- **Requests wait** up to 3 s for a leader. If they failed at once, the callers' exponential backoff could double a short pause.
- **An unanswered one-phase commit** is settled by `Rollback` on the successor, which either prevents it or reveals it.

A single address without peers has no timer and no probe, except in the coordinator, which had both before. Its detector moved into the Rust client.

| Rejected by argument, not built | Why |
|---|---|
| Follow hints one after another | Until the election ends, every hint names the dead leader |
| Close the stream after 200 ms | Each long pause of a healthy leader would roll back every active branch |
| Keep connections to followers | Three times the connections, to save one handshake that overlaps the election anyway |
| The coordinator's slow start after a failover | It admits two transactions at first, and doubles their latency for at least 3 s |

## Measurements

One 32-core machine ran all members and clients beside compilers, with a load average of 56 to 97 and syncs of 0.4 to 4 ms. These runs check the mechanism, and are not the product's figures.

One thread in each client repeated a one-phase transaction with retries. The table has the longest interval without a commit, as the median and the worst of 20 tries. No transaction failed.

| Fault | Java, ms | Python, ms |
|---|---|---|
| None | 15, 30 | 19, 38 |
| `transfer-leadership` | 106, 137 | 121, 179 |
| SIGKILL | 445, 535 | 467, 549 |
| SIGSTOP | 455, 488 | 481, 536 |

A transfer misses its 100 ms here. From the operator's call until the successor served, the members took 73 ms (59 to 113). The rest is a probe, the handshake, the rollback's sync and the retry's sync.

Under Narayana, with 32 threads on two groups, the longest interval was 73 ms without a fault; 184, 235 and 285 ms with a transfer; 206 ms with SIGTERM; 441, 501 and 528 ms with SIGKILL; and 526, 563 and 699 ms with SIGSTOP. The median booking alone took 49 to 192 ms on that machine. No booking failed, and every audit passed.

## Mistakes that tests found

- A probe had no timeout of its own, so one lost probe hid that member for the whole search. It now gets 1 s, and then a new connection.
- Java's stream dropped the trailer that carries `NOT_LEADER`. A client with all three addresses worked; one with only a follower's never found the leader.
- `replace-member` took the first member's answer. If that was the joining member's empty list, it reported that the store was no group.

Making `UNKNOWN_XID` retryable everywhere would also have repeated a booking whose commit had been decided. Rust's `run_with_retries` already did that after a commit that was not sent. Such errors are now `UndeliveredCommit`.

## Python on a stream

Only a stream can bind branches, so a killed Python client held its locks for the branch timeout. All its calls now use `Multiplex`. A read took 843, 1,296 and 965 µs, against 879, 1,453 and 1,533 µs with unary calls in alternate runs: within the noise.

The first version broke `multiprocessing`. gRPC skips its fork handlers while a call is open, and an inherited client timed out. The client now closes its streams before a fork.

## Keys free again under Narayana

One JVM with default recovery settings held 64 bookings on two nodes without peers. The time ends when scans of both nodes have returned, and the scans found the decided outcome every time. The load average was above 40.

| Event | Target | Five runs, s |
|---|---|---|
| A node returns after 20 s, with its commits undelivered; from its start | 1 s | 0.33, 0.66, 0.66, 0.77, 0.66 |
| The JVM is killed before its prepares | 3 s | 0.13, 0.17, 0.14, 0.14, 0.18 |
| The JVM is paused before its prepares | 3 s | 2.61, 2.61, 2.58, 2.65, 2.69 |
| The JVM restarts with undecided branches; from its start | 10 s | 4.6, 5.5, 5.2, 6.0, 4.6 |
| The JVM restarts with logged commits; from its start | 10 s | 8.1, 9.5, 7.8, 7.7, 7.2 |

## The table of pending requests

The Rust client kept them in a ring of its own. The table has the CPU time for one insertion, lookup and removal, and the client thread's for a whole read of three keys, in an optimized build with assertions. The hash was one folded multiplication, as in `foldhash`.

| Streams × requests in flight | Ring, ns | `HashMap` | `BTreeMap` | Whole request |
|---|---|---|---|---|
| 1 × 64 | 16 | 25 | 70 | 1,750 |
| 1 × 1,024 | 11 | 16 | 75 | 2,306 |
| 40 × 256 | 17 | 38 | 93 | 3,042 |

`HashMap` costs at most 0.7%, and replaced the ring in `3c952a9`.

## The Java tests

Maven starts a module's tests only after those of its dependencies, and most tests wait for other processes. `clients/java/check` now builds once and runs each module's tests in its own process, the client's 12 at a time on 16 or more cores. On 32 cores it took 85 s at a load average of 35 and 94 s at about 100; the serial `mvn package` took 279 s at 130. Confined to two busy cores, it took 337 s.
