# A passing OutOfMemoryError fails a class's initialization, and bookings then fail until the JVM restarts

Status: open
Rank: 3
Scripts: sessions/out-of-memory-fails-class-initialization

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** From 26 to 36 s after the heap was freed, 2 to 14% of the bookings on healthy stores still fail, because the client keeps losing its connections. A `NoClassDefFoundError` is permanent for its class loader. The script checks no rows.

**Promise:** CHANGELOG.md: "The Java client survives a passing `OutOfMemoryError`."

**Trigger:** the heap is full when the client first uses a class. The script fills it five times for 1.5 s, from the first commit on. **It depends on timing, so status 0 proves little.**

**Runs:** 3 of 4 with these settings, in about 1 of 13 JVMs; with `--warm-up=1`, 0 of 1. With three spikes (also after `--warm-up=6`) or `--fill-ms=0`, 0 of 55 JVMs. `--control` passes.

| Class | Effect |
|---|---|
| Netty's `ReallocateBufferEvent` (twice), `GetBranchResponse` | Connections keep failing |
| `ReleaseOutcomesResponse` | The same; seen once |
| `ExpectedVote` | `HeuristicMixedException`; seen in two JVMs, whose later bookings committed. By reading, that fleet can never again withdraw a vote or resolve a transaction. The script does not count this case |

**0.3.0:** not run. b0427ca6 does not change class initialization, so this is what that fix misses.

**Cause:** protobuf's and Netty's classes are initialized at their first use, and several only after a failure, which a full heap itself causes.

**Suggested fix:** when the first client is built, initialize all message classes of `io.xalog.v1`, and reallocate one pooled Netty buffer. Other classes remain, so also log a `LinkageError` as requiring a restart, and recommend `-XX:+ExitOnOutOfMemoryError`.

**Test:** [`reproductions/sessions/out-of-memory-fails-class-initialization`](../../reproductions/sessions/out-of-memory-fails-class-initialization/run), which is expected to fail.
