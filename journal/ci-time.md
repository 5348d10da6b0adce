# The time of CI

## The problem

CI took 16 minutes, 13 of them in the Java tests. `recordcheck` started only after those.

## Where the time went

Both runs had 24 cores, which other builds and tests shared, so only their proportions are comparable. The load average was 45 to 75 before, and 150 to 390 after.

| Module | Before | Cause | Change | After |
|---|---|---|---|---|
| `spring-boot-starter` | About 1,090 s | 15 classes ran one at a time, each in a new JVM. One took 256 s | One JVM for every four cores. That class is three, and [seven others are gone](spring-jpa-parity.md) | 422 s |
| `manager-tests` | 514 s | 496 tests took 5,954 s on 12 threads. Most start a JVM, two nodes and PostgreSQL | One thread for each core, up to 32. The longest classes start first | 589 s, before that order |
| `benchmark` | 271 s | One thread, and a test that waits 60 s | Two threads | 265 s |
| `jta-check` | 175 s | One run under every fault | None | 297 s |
| `client` | 122 s | | None | 243 s |
| `spring-boot-4-tests` | | | New | 255 s; 35 s at the earlier load |
| All | 1,107 s | | | 597 s |
| CPU time | 3,590 s | | | 3,530 s |

## The limit

The CPU time needs 110 s on 32 cores. The longest test waits 125 s for the default timeouts, once under each manager. JUnit ran those two cases in sequence while its other threads were busy, so each is now a class that starts first. The Java tests should therefore take 2.5 to 4 minutes on an idle machine. That is an estimate: no such run was made.

`.ci/run` now starts `recordcheck` and the fleet benchmark's smoke test when the Rust tests have ended. They overlap with the clients' tests, which create no volume and no mount namespace.

## Options that lost

- **A template of PostgreSQL's cluster.** `initdb` takes 0.5 s of CPU time, of about 6 s for each test. It was not built.
- **Test data in memory** would shorten every sync, and so change which interleavings the fault tests reach.
- **Shorter timeouts** in the longest test would no longer test the defaults.
