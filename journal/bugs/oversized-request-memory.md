# One request of 61 MiB took 3 GB before it was refused

Status: fixed
Scripts: protocol/oversized-request-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** a `Read` of 16 million operations got `INVALID_ARGUMENT` after a peak of 3,060 MiB.
- **Cause:** the request was decoded, and copied, before its operations were counted.
- **Fix:** a request of 64 KiB or more is first decoded into an outline that counts operations without allocating; the peak is 90 MiB. The refusal has no effect, so the `Rollback` that follows any failed `Execute` ends an active branch. A waiting request is now charged its decoded operations too.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `a_request_with_millions_of_operations_is_refused_before_it_is_decoded`.
