# On an uplink below about 700 kbit/s with large buffers, the first large chunk takes minutes of failed attempts

Status: open
Rank: 4
Scripts: uploads/single-upload-never-lowers-rate

- **Found by:** a model tester, on real processes.
- **Symptom:** At 320 kbit/s, a chunk of 3 MiB needs 79 s. At first every attempt timed out after 55 s. It now completes after seven failed attempts, once after each start of the archiver, and no time is restorable meanwhile.
- **First fix:** Only a timeout beside other uploads lowered the assumed rate. That of a single upload of over 240 KiB now halves it too, down to 8 KiB/s. On real processes, the chunk still failed with a timeout of 127 s.
- **Second fix:** After a timeout, `hyper` went on sending the whole queued body, so the abandoned attempts starved the next. A body now has slices of 16 KiB, of which it queues at most 16. With the proxy's socket limited to a buffer of 16 KiB and segments of 1,400 bytes, the write was restorable after 450 s, and without this fix not within 600 s. Loopback's default buffers hold a whole abandoned chunk.
- **Option that lost:** A larger step: two lost responses would then [stop the rounds for minutes](lost-responses-stop-rounds.md).
- **Third fix:** An upload now continues while its socket accepts slices. `object_store` accepts no caller's stream as a body, so the reference counts of the slices show that, at the cost of one more copy of each body. With the same small buffers, the write was restorable after 162 s, in one run.
- **What remains:** Buffers that take most of the chunk at once hide its progress, as loopback's defaults do. The script still fails there. The socket, whose queue would show a part of it, is private to `reqwest`.
- **Test:** `a_single_upload_completes_on_a_slow_link`, `a_cancelled_upload_stops_sending`, `an_upload_times_out_only_once_its_socket_accepts_no_slice` and `the_queued_slice_follows_what_the_server_has_read`. Commit 4f113357 has the script `reproductions/uploads/single-upload-never-lowers-rate`, which depends on timing, and allows 240 s.
