# Rollback listeners run for a committed booking

Status: fixed
Scripts: starter/unknown-outcome-runs-rollback-listeners

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** With `spring.transaction.rollback-on-commit-failure` and a lost response, `AFTER_ROLLBACK` listeners ran for a booking that had committed. A regression.
- **Cause:** The starter applied the property. Spring then calls a rollback, which does nothing once the JTA transaction has ended, and reports `STATUS_ROLLED_BACK`.
- **Fix:** The starter clears the flag after the customizers, also on an application's own manager. Under JTA it has no other effect.
- **Option that lost:** Refusing the property would stop applications that start on 0.3.0.
- **Test:** In `DatabaseSafetyTest`, `unknownOutcomeIsNotReportedAsARollback`.
