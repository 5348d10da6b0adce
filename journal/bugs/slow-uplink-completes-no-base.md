# Below about 18 Mbit/s to S3, no base of 64 MiB or more is ever uploaded

Status: fixed
Scripts: contracts/slow-uplink-completes-no-base

- **Found by:** a model tester, on real processes.
- **Symptom:** At 14 Mbit/s, every attempt at a base of 72 MiB timed out, although all its connections made progress.
- **Cause:** `object_store`'s default timeout of 30 s covers a whole request, and 16 parts of 4 MiB shared the link.
- **Fix:** A download times out after 30 s without a byte. An upload has the time for its size at its share of an assumed rate, and then 30 s. A fast upload raises that rate to half of its own. A timeout halves it, from 4 MiB/s down to 8 KiB/s. `reqwest` sets `TCP_USER_TIMEOUT`, so a dead link still fails in 30 s. `AWS_TIMEOUT` replaces all this, and works as before.
- **Options that lost:** `reqwest`'s read timeout for uploads: it covers the whole request body. Counting the bytes that the client takes from the body: socket buffers hold megabytes, and `object_store` does not expose the body. A rate that never rises: two parts without a response delayed a base on a fast link by over 110 s. Fewer concurrent parts: that slows a fast link with a long round trip.
- **Cost:** See [the later change of the rate](lost-responses-stop-rounds.md).
- **Test:** `concurrent_uploads_complete_on_a_slow_link`, `the_timeout_follows_a_link_that_becomes_faster_or_slower` and `an_upload_without_a_response_times_out`. They cover the timeout's rule, and only the tester's script covers its use by a real client.
