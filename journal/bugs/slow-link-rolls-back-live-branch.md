# Behind a slow buffering proxy, a large read loses its own transaction

Status: fixed
Scripts: none

- **Found by:** a model tester, with Java on real processes. The model that fixed it then saw it in Rust and Python.
- **Symptom:** `ALREADY_DECIDED: it was rolled back` in each of three attempts to scan 3 MB at 600 kB/s. That case is fixed in all three clients.
- **Cause:** The node's ping waited in the proxy behind the response, and the client sent nothing for 2.5 s. Window updates come only every 4 MiB.
- **Fix:** While a large response arrives, Java sends a window update and Rust a probe, twice a second. gRPC shows Python no partial message, so there a thread that has waited for a second sends a probe.
- **Cost:** Those small messages. In Python, a request's timeout on a node that answers the probes no longer closes the stream, as was already so with a group.
- **Second fix:** Rust's probes and its keepalive see only whole frames, and one of 256 KiB took seconds. Its clients now accept frames of 16 KiB, the protocol's minimum, which a link of 16 kB/s carries in a second. Replication keeps its own size. That alone failed the test, whose proxy pauses for 2.6 s between bursts. So the probes now follow a timer, from a large frame until the next whole response.
- **Its cost:** More system calls for large responses. In [an earlier run of 2 s](../wide-workloads.md#scans), long scans lost 7% with such frames, which was within the noise. We did not measure exports or backups.
- **Option that lost, not built:** Counting the socket's bytes would need a keepalive of our own in place of hyper's.
- **Tests:** `a_client_keeps_its_branch_on_a_link_of_25_kb_per_second`, which was expected to fail, `a_client_keeps_its_branch_while_a_large_response_crosses_a_slow_link`, `ConnectionFaultTest.branchSurvivesALargeResponseOnASlowLink` and `test_branch_survives_a_large_response_on_a_slow_link`.
