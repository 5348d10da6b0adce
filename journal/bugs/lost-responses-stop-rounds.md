# S3 requests that get no response for 5 s stop all rounds for 168 s

Status: fixed
Scripts: uploads/lost-responses-stop-rounds

- **Found by:** a model tester, on real processes. [The timeouts for slow links](slow-uplink-completes-no-base.md) caused it.
- **Symptom:** A server accepted 16 parts and a chunk of 1 MiB, and never answered them. The next round followed after 168 s, against 31 s in 0.3.0.
- **Cause:** The chunk's timeout assumed 1/17 of 128 KiB/s, which was the rate after each start and each timeout.
- **Fix:** The assumed rate starts at 4 MiB/s, and a timeout halves it. A success only raises it. The timeout of an upload that 8 KiB/s would complete in 30 s leaves it unchanged.
- **Options that lost:** Only a higher initial rate: the success of a 256 KiB upload would have set it to 128 KiB/s again.
- **Cost:** After each start, a slow link is found by timeouts. By the formula, 16 parts at 1.1 Mbit/s lose five attempts, or 11 minutes, and none from 12 Mbit/s.
- **Test:** `a_chunk_without_a_response_times_out_soon_beside_parts_without_one`. Three tests asserted the earlier rates, and changed with them: `concurrent_uploads_complete_on_a_slow_link` allows five failed attempts at 1.1 Mbit/s instead of none, `the_timeout_follows_a_link_that_becomes_faster_or_slower` three instead of one, and it and `an_upload_without_a_response_times_out` expect shorter timeouts.
