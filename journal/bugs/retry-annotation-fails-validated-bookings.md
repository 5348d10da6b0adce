# `@RetryTransaction` fails two thirds of the bookings whose order the controller has loaded

Status: fixed
Scripts: changes/retry-annotation-fails-validated-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** With four clients on one sailing, about 130 of 400 bookings succeeded, and 400 without the annotation. A regression of 8ecf2664.
- **Cause:** Inside `Retries`, a request announces a retry, so the node refuses it instead of queueing it. The interceptor then made no retry, because the attempt had changed an earlier entity.
- **Fix:** The interceptor [decides before the call](retry-lets-save-undo-booking.md), so one that cannot be repeated waits for its locks.
- **Test:** `EntityChangeTest.bookingBesideAnEarlierEntityRunsOutsideRetries`.
