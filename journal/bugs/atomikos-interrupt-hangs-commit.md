# An interrupt blocks Atomikos's commit for ever, or makes a known outcome unknown

Status: fixed
Scripts: java/atomikos-interrupt-hangs-commit, java/interrupt-reports-unknown-outcome

- **Found by:** a model tester.
- **Symptom:** on an interrupted thread with healthy nodes, Atomikos's `commit()` never returned, and a one-node commit was reported as a mixed outcome.
- **Cause:** the client gave up every request of an interrupted thread. Atomikos then sleeps before a retry, drops the message if that sleep is interrupted, and waits for its reply.
- **Fix:** votes and decisions ignore interrupts and keep the status. That alone still hangs while a node is down, so the client also sets `oltp_max_retries` to 0. Cost: an outage longer than the request timeout now ends `commit()` with a heuristic exception, where Atomikos retried for about 110 s. The decision is still delivered.
- **Test:** `InterruptionTest`.
