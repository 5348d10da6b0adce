# Behind a buffering proxy with 600 kB/s, a live Java client's scan of 3 MB always rolls its own transaction back

Status: open
Rank: 4
Scripts: followup/slow-link-rolls-back-live-branch

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. Such a transaction never commits.

**Promise:** promise (a) and promise (b): a branch is rolled back if its connection is silent for 2.5 s, or its JVM dies, disconnects or pauses.

**Trigger:** rare: a TCP proxy that buffers megabytes in front of a slow link. The same rate with the kernel's shaping and no proxy passed.

**Expected:** the transaction commits, because the client is receiving all the time.

**Got:** `ALREADY_DECIDED: it was rolled back`, in each of three attempts.

**Runs:** 3 of 3; 0 of 3 at 3 MB/s (`--control`).

**Cause:** the node's ping waits behind a page of 2 MiB, and the client sends nothing meanwhile. `Http2Handler.java:110` sends a window update only every 4 MiB.

**Suggested fix:** send a window update or a ping at least once a second while data arrives.

**Test:** [`reproductions/followup/slow-link-rolls-back-live-branch`](../../reproductions/followup/slow-link-rolls-back-live-branch/run), which is expected to fail.

The promises:

- (a) A lost stream drops its waiting requests and rolls back a dropped `Execute`'s branch and active branches with `bind_to_stream` (also after 2.5 s of silence); other active branches stay until their timeout.
- (b) After a JVM dies, disconnects or pauses for over 2 s, nodes roll back its unprepared branches within 3 s, and their next request fails retryably.
