# A passing OutOfMemoryError fails a class's initialization, and bookings then fail until the JVM restarts

Status: open
Rank: 3
Scripts: sessions/out-of-memory-fails-class-initialization

- **Found by:** a model tester, on real processes.
- **Symptom:** Long after the heap was freed, 2 to 14% of the bookings failed in about 1 of 13 JVMs, with `NoClassDefFoundError`.
- **Cause:** A class is initialized at its first use, often during a failure, and a failed initialization is permanent.
- **Narrowed:** The first client initializes all protocol classes, Netty's buffer events and its own classes for failures. That includes the four that the tester saw, and the script then passed its one run. Cost: a slower first client, not measured.
- **What remains:** any other class of Netty, gRPC, a manager or the JDK, by reading. None has been seen. `-XX:+ExitOnOutOfMemoryError` avoids it.
- **Test:** `ClassInitializerTest` covers the narrowing. [`reproductions/sessions/out-of-memory-fails-class-initialization`](../../reproductions/sessions/out-of-memory-fails-class-initialization/run) looks for the rest; it depends on timing, so a pass proves little.
