# Narayana's recovery lacks the client's orphan filters until registerClients runs

Status: fixed
Scripts: java8/narayana-early-recovery-ignores-ranges

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** With a lost log, recovery that started before the registration, or with helpers from the public constructor, rolled back PostgreSQL's half of a committed booking.
- **Cause:** Only `registerClients` added the filters.
- **Fix:** Opening the store adds them to Narayana's settings. The recovery module opens the store before it reads those.
- **Test:** `CrashRecoveryTest.narayanaRecoveryThatPrecedesTheRegistrationDecidesNothingOfALostLog`.
