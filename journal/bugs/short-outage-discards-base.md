# One stalled PUT, or a few seconds of 503, discards a whole base upload, so recurring faults leave no time restorable

Status: fixed
Scripts: contracts/short-outage-discards-base

- **Found by:** a model tester, on real processes.
- **Symptom:** With 8 s of 503 after every 30 parts, or one part without a response, no base completed. The bucket had 680 MiB of parts for a store of 160 MiB.
- **Cause:** The first failed part ended the base. `object_store` retried only within 5 s, so never after a timeout.
- **Fix:** Each object of a base has 42 attempts, with 10 minutes of delays. A read of `verify`, `plan-restore` or `restore` has 7, with 47 s. Refused credentials are not retried. A base that fails waits for its running writes, and deletes its parts.
- **Options that lost:** A longer `retry_timeout`: it would also delay the report of a failed round, and of a wrong endpoint.
- **Cost:** A base holds its staging space during an outage. A command whose bucket fails after the first listing reports that 47 s later.
- **Test:** `a_base_is_uploaded_and_read_although_every_third_request_fails` and `a_failed_base_leaves_no_part`.
