# Behind a buffering proxy with 600 kB/s, a live client's scan of 3 MB always rolls its own transaction back

Status: fixed
Scripts: followup/slow-link-rolls-back-live-branch

- **Found by:** a model tester, with Java on real processes. The model that fixed it then saw it in Rust and Python.
- **Symptom:** `ALREADY_DECIDED: it was rolled back` in each of three attempts.
- **Cause:** The node's ping waited in the proxy behind the response, and the client sent nothing for 2.5 s. Window updates come only every 4 MiB.
- **Fix:** While a large response arrives, Java sends a window update and Rust a probe, twice a second. gRPC shows Python no partial message, so there a thread that has waited for a second sends a probe.
- **Cost:** Those small messages. Rust sees whole frames of up to 256 KiB, so it needs about 130 kB/s to send one in time. In Python, a request's timeout on a node that answers the probes no longer closes the stream, as was already so with a group.
- **Tests:** `a_client_keeps_its_branch_while_a_large_response_crosses_a_slow_link`, `ConnectionFaultTest.branchSurvivesALargeResponseOnASlowLink` and `test_branch_survives_a_large_response_on_a_slow_link`.
