# A passing OutOfMemoryError fails a class's initialization, and bookings then fail until the JVM restarts

Status: open
Rank: 3
Scripts: sessions/out-of-memory-fails-class-initialization

- **Found by:** a model tester, on real processes.
- **Symptom:** Long after the heap was freed, 2 to 14% of the bookings failed in about 1 of 13 JVMs, with `NoClassDefFoundError`.
- **Cause:** A class is initialized at its first use, often during a failure, and a failed initialization is permanent.
- **Narrowed:** The first client initializes all protocol classes, Netty's buffer events and its own classes for failures. That includes the four that the tester saw, and the script then passed its one run. Cost: a slower first client, not measured.
- **Second attempt:** `-Xlog:class+init` in the script's JVMs showed 45 classes with an initializer that were first used after the warm-up, although bookings resumed in all 13 JVMs. The first client now also initializes gRPC's `Status` and Netty's shutdown events, and formats one log record, for the JDK's classes of stack walks, message formats and time zones.
- **What remains:** Narayana's log record, the JDK's serialization and `SecondPhase` from that list, and any class of a path that the script does not take, or of the application's logging. No failure of one has been seen. No complete fix exists inside a library: the JVM never repeats a failed initialization, and the classes of a path are not known before it runs. `-XX:+ExitOnOutOfMemoryError` avoids it.
- **Test:** `ClassInitializerTest` covers the narrowing. `DatabaseBranchTest.knownBugBookingRunsNoClassInitializer` is an expected failure: it shows the cause in the JVM's log, without filling the heap. `reproductions/sessions/out-of-memory-fails-class-initialization` in commit 4f113357 looks for the rest; it depends on timing, so a pass proves little.
