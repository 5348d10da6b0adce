# `plan-restore` fails on a healthy S3 archive, because it leaves its own requests unpolled until they time out

Status: fixed
Scripts: contracts/plan-restore-times-out-own-reads

- **Found by:** a model tester, on real processes.
- **Symptom:** After a round with 30 chunks, at 50 Mbit/s, the plan failed with a timeout of a request that the server had answered in 8 ms.
- **Cause:** A buffered stream started 32 reads of rounds, and was not polled while one round's chunks were read. Their timeouts ran meanwhile.
- **Fix:** Each read of an object runs in its own task, which is aborted with its future. A failed read is [repeated](short-outage-discards-base.md).
- **Options that lost:** Completed windows of rounds: every other buffered stream would need them too.
- **Cost:** One task for each read.
- **Test:** `a_slow_consumer_causes_no_timeout_of_buffered_reads`.
