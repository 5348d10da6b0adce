# `replace-pods` waits without a timeout for a pod that is down

Status: fixed
Scripts: none

- **Found by:** a model, by reading. A mock of `kubectl` showed it; no cluster was used.
- **Symptom:** A pod that is down passes neither probe, so the script repeated `waiting for` without end, and named no remedy.
- **Cause:** Neither the loop nor its request had a timeout.
- **Fix:** A request has 10 s, and a probe 600 s or the third argument. The script then exits with 1, and names the pod and the remedy.
- **Option that lost:** Deleting a pod that does not answer. It may be cut off only from the API server, and be needed for the quorum.
- **Test:** `test_a_pod_that_stays_down_is_named_after_the_timeout_and_no_pod_is_deleted` in `deploy/tests/test_replace_pods.py`.
