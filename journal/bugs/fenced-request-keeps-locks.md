# A fenced session's waiting request keeps its locks

Status: fixed
Scripts: protocol/fenced-request-keeps-locks

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** The request ended only at its lock timeout, and the new process conflicted with it meanwhile.
- **Cause:** The revocation woke nothing.
- **Fix:** A pending request of a session also waits for the revocation.
- **Test:** `a_later_session_ends_a_waiting_request_and_frees_its_locks` in `end_to_end/store_identity.rs`.
