# Behind a buffering proxy with less than about 100 kB/s, a Rust client's large read loses its own transaction

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, with Java on real processes. The model that fixed it then saw it in Rust and Python.
- **Symptom:** `ALREADY_DECIDED: it was rolled back` in each of three attempts to scan 3 MB at 600 kB/s. That case is fixed in all three clients.
- **Cause:** The node's ping waited in the proxy behind the response, and the client sent nothing for 2.5 s. Window updates come only every 4 MiB.
- **Fix:** While a large response arrives, Java sends a window update and Rust a probe, twice a second. gRPC shows Python no partial message, so there a thread that has waited for a second sends a probe.
- **Cost:** Those small messages. In Python, a request's timeout on a node that answers the probes no longer closes the stream, as was already so with a group.
- **What remains:** Rust sees only whole frames of up to 256 KiB, so it is silent for too long if one takes seconds.
- **Left to try:** A probe on a timer, as in Python. The keepalive's timeout of 5 s also counts only whole frames, so both should count the socket's bytes.
- **Tests:** `a_client_keeps_its_branch_while_one_frame_takes_several_seconds` is expected to fail. These pass: `a_client_keeps_its_branch_while_a_large_response_crosses_a_slow_link`, `ConnectionFaultTest.branchSurvivesALargeResponseOnASlowLink` and `test_branch_survives_a_large_response_on_a_slow_link`.
