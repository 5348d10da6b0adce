# A coordinator that opens beside a hung node keeps locks on healthy nodes for 6 s under `run_with_retries`

Status: fixed
Scripts: clients/first-handshake-keeps-locks

- **Found by:** a model tester, on real processes.
- **Symptom:** An application starts while one node is paused. A booking runs `execute` on a healthy node and then uses the paused one. Its key stayed locked for 6.0 s, until the first connection's keepalive failed.
- **Cause:** `add_participants` waited for the endpoint's first attempt and for the stream's handshake, about which the failure detector has no evidence.
- **Fix:** A retried transaction that has open branches waits 200 ms for both, and then fails with `Unavailable`. The connection goes on, and the retry waits for it without locks.
- **Cost:** The first such booking on a distant store takes a retry.
- **Test:** `attempt_with_locks_does_not_wait_for_the_first_connection_to_a_silent_node`, which failed without the fix. The script passes.
