# Transactions that wait for a silent store keep a fleet from finishing any other

Status: fixed
Scripts: fleet/waiting-transactions-starve-resolver

- **Found by:** a model tester.
- **Symptom:** With 12,000 transactions in doubt beside a silent store, a dead JVM's booking on healthy stores stayed locked for over 45 s.
- **Cause:** A fleet ran at most 10,000 resolutions, and each scan gave them to the same transactions.
- **Fix:** The limit applies to each set of stores. Cost: with many such sets, more resolutions can wait in memory, at most one for each transaction in doubt.
- **Lost option:** a separate limit for the stores that are known to be silent. The first 10,000 start before that is known, and wait for a request timeout.
- **Test:** `ResolverTest.transactionsThatWaitForASilentStoreDelayNoOther`.
