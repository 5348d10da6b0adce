# `@RetryTransaction` makes no retry in a hook that follows a commit

Status: fixed
Scripts: java/retry-skipped-in-after-commit

- **Found by:** a model tester.
- **Symptom:** An event listener met a lock conflict and ran once. Spring only logs its exception, so the booking had no invoice. Inside a transaction that JTA began, the method was repeated instead.
- **Cause:** The interceptor read Spring's flag, which stays set in those hooks. A nested call also left the retry to outer work that could no longer be repeated.
- **Fix:** The interceptor asks JTA. A nested call retries by itself once the outer work has committed and the thread has no open transaction.
- **Test:** `XalogAutoConfigurationTest.callFrom*`; `RetriesTest.nestedCallRetriesByItselfOnlyAfterTheOuterCommit`.
