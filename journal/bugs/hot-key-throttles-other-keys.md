# One key that is read and often updated makes `run_with_retries` refuse 30% of the bookings on another, idle store

Status: open
Rank: 3
Scripts: clients/hot-key-throttles-other-keys

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of unrelated work, for as long as the contention lasts.

**Promise:** promise (a) (docs/contention.md: others "keep their latency as long as the nodes have the CPU for every booking's first attempt"), and the brief's promise (b).

**Trigger:** plain use. A process runs 100 bookings a second that read a tariff, and 100 on keys of their own on another node, each 200 ms long. Another process keeps updating the tariff, in transactions of 100 ms.

**Expected:** only the tariff's readers wait or fail. **Got:** the other bookings' median latency rises from 205 ms to 5 s, and 565 to 630 of 2,000 fail with `OVERLOADED`.

**Runs:** 4 of 4; control (another key is updated) 0 of 4. Updates of 30 ms, half of the time, did no harm.

**Cause:** `crates/xalog-engine/src/locks/contention.rs:123` reports every conflict between a hot key's reader and its writer as congestion. Each lowers the process's one limit (`crates/xalog-client/src/concurrency_limit.rs:102`), although no limit of this process can prevent those conflicts. It stays between 8 and 17, below the 20 attempts that the other bookings need. One run with Python showed it too; Java has the same rules.

**Suggested fix:** report no congestion to a reader that one hot key's writer has refused, or stop lowering the limit when that does not lower the conflict rate.

**Test:** [`reproductions/clients/hot-key-throttles-other-keys`](../../reproductions/clients/hot-key-throttles-other-keys/run), which is expected to fail.

The promises:

- (a) Bookings without a hot key keep their latency as long as the nodes have CPU time for every first attempt.
- (b) Reads and writes that conflict with an undecided branch wait or get a retryable refusal, while other keys stay fully available.
