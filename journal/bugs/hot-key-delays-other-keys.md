# A saturated key's first attempts delay other keys on a machine that is short of CPU

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Two causes are [fixed](../saturated-rows.md): retries took every thread of a server, and keys with a backlog reduced the clients' concurrency limit. Other keys' p99 fell from 9 s to between 38 and 51 ms under Narayana, against 24 to 29 ms with uniform keys. With JVMs that had run for only 15 s, it was about 1 s.

Each booking of the excess still runs one attempt before it is refused. Where those fill the CPUs, other bookings queue behind them. They also share one concurrency limit, which a key whose readers keep its writers out still reduces. A Java or Python server that does not state its thread pool has the first cause too, and so has any other [for the first 15 s](../saturated-rows.md#only-a-lasting-backlog) of a backlog.

**Test:** `first_attempts_on_a_hot_key_cause_no_refusal_on_other_keys` in `xalog-client` is expected to fail. In simulated time, it counts the bookings on other keys that a process's concurrency limit refuses while every attempt on the hot key reports congestion. It shows that first attempts share one queue, and does not model the nodes' CPU.
