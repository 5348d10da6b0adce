# Name lookups and renewed certificates

## Problem

A model tester put a silent name server before a working one, and killed a leader. No other was elected. The lookup was inside the 3 s connection timeout, so every attempt cancelled it and began another. With lookups of 1.2 s, the same happened inside the clients' 1 s probe of each member.

| Option | Result |
|---|---|
| Longer timeouts† | A dead member would then delay a search, and any lookup can be slower |
| The lookup before the timeout, without a cache† | It connects, but each failover waits for a lookup |
| A resolver library that asks all servers at once† | It bypasses the system's `nsswitch.conf`, and still fails if every server is down |
| **Lookups that outlive the attempt, and the previous answer meanwhile** | Only a host's first connection waits. A later one waits at most 50 ms for a fresh answer, which a healthy server gives, so a new address is used at once |
| One cache for a whole client process† | A new client without a store ID could pin the store at an outdated address. Each client has its own. Members share one, because they check each other's identity |

`end_to_end/names.rs` runs commands and members with lookups of 4 s, and `test_names.py` the Python client with a silent server.

## Java

`HostLookup` has the same cache. The JVM adds its own, which keeps an answer for 30 s, so Java committed nothing for 16 to 24 s after members had restarted with new addresses.

| Option | Result |
|---|---|
| Set `networkaddress.cache.ttl`† | It changes the application's lookups, and has no effect after the JVM's first |
| `dnsjava`, or JNDI† | Both bypass `nsswitch.conf` |
| Clear the cache by reflection† | It needs `--add-opens` |
| **Vary the case of the name** | DNS ignores case, and the cache's keys do not. Seven letters give 127 spellings, and so a fresh answer every 250 ms. A name with three letters gets one every 4.6 s |

A reader of a hosts file may be case-sensitive, and would pass another spelling to DNS, so the client varies a name only after two spellings have agreed. The cache's keys are no documented behaviour; `HostLookupTest` checks them, and a JVM that changed them would only bring the delay back.

An underscore was refused in three places: `java.net.URI`, the JDK's SNI names and its comparison with the certificate. `NodeTrustManager` leaves the chain to the JDK, and compares only such names itself. Its first version accepted `*.test` for `node_1.test`, which rustls refuses; two labels must now follow a wildcard. It never reads the common name. It now compares every name, because [the JDK accepts a common name](bugs/java-accepts-common-name.md). `TlsTest` has these cases.

### Cold JVMs

JVMs sometimes failed their first request to a group at a load average near 150. With TLS, a request timeout of 30 s and a cgroup's quota of 20, 10 or 5% of a core, all six trials failed. The 1 s timeout of a probe closed its connection while the JVM loaded classes, and the search ended after 3 s. A single node has neither timeout.

A member's oldest probe now stays open beside the newest, a handshake's timeout doubles, and a client's first search counts its 3 s from each member's first result. The trials then succeeded at 20% in 8 and 10 s, and at 10% in 20 s. At 5% they reached the request timeout; a single node took 32 s there.

## Certificates

Java, Python and `resolve --watch` read their TLS files once, so they failed at the first reconnection after the certificate had expired. Commands now use the servers' polling thread. The Java and Python clients read the files for each new connection instead, which needs no thread that a library would have to stop. All keep the previous credentials while a file is unusable.
