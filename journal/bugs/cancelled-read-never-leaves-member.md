# A Rust consumer that cancels its read every second never gets past a hung member

Status: fixed
Scripts: history/cancelled-read-never-leaves-member

- **Found by:** a model tester, on real processes.
- **Symptom:** A consumer that polled with a timeout of 1 s got neither a commit nor an error while one follower hung.
- **Cause:** The pending call, its deadline and the failures were local to the read, so each read connected to the same member with a new timeout.
- **Fix:** `Subscription` owns the call, its fragments and its deadline, and the feed owns the failures.
- **Options that lost:** Keeping only the deadline would restart the connection at each read, so a consumer that polls faster than a handshake would never connect.
- **Cost:** A consumer that cancels a read during an outage, and pauses for the request timeout, may get a retryable error at its next failure.
- **Test:** `cancelled_reads_leave_a_member_that_does_not_respond` in `crates/xalog/tests/replication/change_feed.rs`.
