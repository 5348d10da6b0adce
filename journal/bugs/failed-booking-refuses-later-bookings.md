# One sold-out order makes the starter refuse every later booking of the request

Status: fixed
Rank: 3
Scripts: entities/failed-booking-refuses-later-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a controller lists five orders and books each by ID. After the first has changed its order and rolled back, the other four are refused for that change. Nothing is lost. A regression of 9c71fdad.
- **Cause:** A failed transaction's change counts against all later ones, to catch a manual retry that assigns the same value.
- **Tried:** 8ecf2664 excused the change if the later transaction wrote that property in another row, or if the failed one had used `find`. Both exemptions [split bookings](excused-change-splits-manual-retry.md), and were removed. [No exemption can be safe](failed-change-refuses-other-kind-of-booking.md) while the failed value stays in the object.
- **Why restoring the baseline is unsafe:** In run A, the later booking assigns the failed value again, and the starter must have restored the old one to see that. In run B, it copies the value from the object into its own copy, or into a store, and must read the failed one. Both are equal until that access, which the starter cannot see. B would commit a wrong value, which is worse than this refusal.
- **Workaround:** Let the controller load only IDs, or disable open-in-view.
- **Test:** The expected failure `EntityChangeTest.knownBugFailedBookingRefusesThoseOfOtherRows`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
