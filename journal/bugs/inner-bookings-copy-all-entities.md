# Each `REQUIRES_NEW` booking copies all suspended entities, so a batch job times out

Status: open
Rank: 3
Scripts: entities/inner-bookings-copy-all-entities

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** valid use is 8 times slower, and can fail at the default timeout; nothing is lost. A regression of 9c71fdad. The journal names the copies as an unmeasured cost; the manual and the changelog omit it.

**Promise:** none in figures. An application that changes no suspended entity should keep working after the upgrade.

**Trigger:** default settings. A `@Transactional` job calls `findAll` for 10,000 entities with nine columns, and books 1,000 of them by ID, each with `REQUIRES_NEW`. It changes no entity.

**Got:** 50 s in one run. In another, beside other tests, the job failed at Narayana's 60 s timeout after 831 bookings. The same job takes 6 to 7 s if it loads only IDs. These are two shared cores and `-XX:TieredStopAtLevel=1`, so other machines need more entities for the timeout.

**Runs:** 2 of 2 on Spring Boot 3.5, and in a survey on 4.2. With `--control` (IDs only), 7 s.

**0.3.0:** no: 13 s against 8 s. The parent of 9c71fdad takes 12 s against 9 s.

**Cause:** `addSuspendedManager` copies every property of every suspended entity twice when an inner transaction begins, and `checkChanges` a third time. So the time is the product of entities and inner transactions. By reading, an inner transaction without xalog also makes the first two copies.

**Suggested fix:** keep one baseline for each suspended `EntityManager` across inner transactions, and compare in place, by identity first, without streams. Document the remaining cost.

**Test:** [`reproductions/entities/inner-bookings-copy-all-entities`](../../reproductions/entities/inner-bookings-copy-all-entities/run), which is expected to fail.
