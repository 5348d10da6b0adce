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

**Open: Java.** The JVM's own cache keeps an answer for 30 s, and a library cannot change that once the JVM has resolved a name. The candidates are `dnsjava` beside the system's resolver, or a gRPC name resolver with the cache above.

## Certificates

Java, Python and `resolve --watch` read their TLS files once, so they failed at the first reconnection after the certificate had expired. Commands now use the servers' polling thread. The Java and Python clients read the files for each new connection instead, which needs no thread that a library would have to stop. All keep the previous credentials while a file is unusable.
