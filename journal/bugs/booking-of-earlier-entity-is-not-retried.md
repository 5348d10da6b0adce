# A booking is not retried if it looks up and changes an entity that the request already has

Status: closed; a [stated limit](../../docs/spring-boot.md#retries)
Rank: 4
Scripts: none

- **Found by:** a model, while fixing [the case of unrelated entities](second-booking-is-not-retried.md).
- **Symptom:** Under open-in-view, a `@RetryTransaction` method finds a row whose entity or proxy the request has loaded before, and changes it. It makes one attempt, and the caller gets its failure.
- **Cause:** The first attempt does not show whether a retry is safe. In run A, the method changes the result of `find`, and a retry would be right. In run B, it calls `find`, increments the same instance through a reference that the request has kept, and merges it; a retry would increment twice. The first attempts are equal in their objects and events if the conflict precedes the merge.
- **Tried:** Retrying if the first attempt had not reached the entity. The caller's stale instance then [overwrote the booking](retry-lets-save-undo-booking.md), so that was undone.
- **Workaround:** Let the controller load only IDs, or disable open-in-view.
- **Test:** The expected failure `EntityChangeTest.knownBugBookingThatFindsAnEarlierProxyIsNotRetried`.
- **Resolution:** One attempt beside an earlier entity is a rule since [the removal of the entity tracking](../spring-jpa-parity.md). The caller gets the failure, as it does without xalog, and nothing is split. `EarlierEntityTest` asserts it.
