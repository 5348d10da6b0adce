# Failovers use up an application's claims, and the store then refuses all its bookings

Status: fixed
Scripts: sessions/outages-exhaust-claims

- **Found by:** a model tester, in the fix for [memory images](../java-memory-images.md). No release has it.
- **Symptom:** under access rules, after about 51 interruptions of a JVM with 2,000 threads, every fleet of the application got `OVERLOADED` for each new series, for up to 30 days.
- **Cause:** each transaction that began while its fleet had no open stream got a series of its own, which nobody releases. Each series holds one of the application's 100,000 claims while it has an outcome. The two fixes were written at the same time, and neither counted on the other.
- **Fix:** those transactions share one unreleased series, which is renewed every hour like the ordinary one. Two JVMs from one image can share it safely, because neither releases it and its sequence numbers are random. A JVM now adds at most one such claim an hour.
- **Options that lost,** by argument: a series for each connection attempt still grows with the number of faults, and releasing the series needs the proof that such a transaction lacks.
- **Test:** `MemoryImageTest.transactionsWithoutAStreamShareOneSeries`, which counted 1,000 series without the fix.
