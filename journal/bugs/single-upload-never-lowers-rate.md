# On an uplink below about 700 kbit/s, one large chunk times out for ever

Status: open
Rank: 4
Scripts: uploads/single-upload-never-lowers-rate

- **Found by:** a model tester, on real processes.
- **Symptom:** At 320 kbit/s, a chunk of 3 MiB needed 79 s, and every attempt timed out after 55 s.
- **Cause:** Only a timeout beside other uploads lowered the assumed rate, and a store's chunks are uploaded one at a time.
- **Tried:** The timeout of a single upload of over 240 KiB halves the rate too, down to 8 KiB/s.
- **Options that lost:** A larger step: two lost responses would then [stop the rounds for minutes](lost-responses-stop-rounds.md).
- **Cost:** That chunk loses seven attempts, or 5 minutes, once after each start of the archiver.
- **Test:** `a_single_upload_completes_on_a_slow_link`.
- **Not confirmed on real processes:** The tester's script, with a limit of 480 s, still fails. The timeouts grew from 31 s to 79 s as intended, but the next three attempts ended after 30 to 45 s with the socket's `ETIMEDOUT`. An untested explanation is that the script's proxy still reads the abandoned uploads from its socket buffers, and so starves the new one until `TCP_USER_TIMEOUT`.
