# `@RetryTransaction` makes half of the bookings fail if they have a `REQUIRES_NEW` step

Status: fixed
Scripts: spring/retry-annotation-fails-audited-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** A method committed an audit record, and then wrote a key that six threads share. About half of 1,200 bookings failed with `LOCK_CONFLICT`, and none without the annotation.
- **Cause:** Each request announced a retry through `remaining_time_ms`, so the node refused it early, although no retry may follow a commit.
- **Fix:** Once another transaction of the attempt may have committed, a branch behaves as without retries: it omits that field, and locks in the order of first use.
- **Cost:** Each request of retried work checks the attempt's other transactions; the time was not measured.
- **Test:** `RetriesTest.branchAnnouncesNoRetriesAfterAnotherTransactionsCommit`.
