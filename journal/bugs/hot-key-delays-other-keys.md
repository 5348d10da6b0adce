# A hot key that saturates the nodes delays and refuses bookings on other keys

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A hot key delays and refuses bookings on other keys once its first attempts saturate the nodes: their p99 is 83 to 119 ms under overload, and about 3 s at 15,000/s on TLS groups. The brief says that other keys stay fully available. [journal/overload-isolation.md](../../journal/overload-isolation.md), [journal/measurements-0.3.0.md](../../journal/measurements-0.3.0.md).

Observed. An unreleased variant, 641161fa, had 24 to 29 ms.

**Test:** `first_attempts_on_a_hot_key_cause_no_refusal_on_other_keys` in `xalog-client` is expected to fail. In simulated time, it counts the bookings on other keys that a process's concurrency limit refuses while every attempt on the hot key reports congestion. It shows that first attempts share one queue, and does not model the nodes' CPU.
