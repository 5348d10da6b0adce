# The node disconnects consumers that are reading a large commit slowly, and each starts it again

Status: open
Rank: 4
Scripts: fragments/slow-consumers-disconnect-each-other

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** most consumers make no progress, and none gets an error that names the cause. Rare. The disconnections are new in c2bed944, and limit its fix of feed-never-passes-large-commit.

**Promise:** docs/change-feed.md: the member disconnects "consumers that have read nothing of such a response for 5 s".

**Trigger:** five consumers read a commit of 56 MiB without a pause, each at 200 to 280 KB/s, through a proxy on the node's machine.

**Expected:** four get the commit after about 215 s, and then the fifth. **Got:** at 280 KB/s, the node closed 69 connections in 240 s, and one consumer had the commit.

**Runs:** 3 of 3 on 37dfbd4d, two of them at 200 KB/s for 45 s. `--control` (four consumers) 0 of 2; after 240 s, all four had the commit. At 600 KB/s, 0 of 1. With a receive buffer of 32 KiB and a segment size of 1,400 bytes in the proxy, it showed at 60 KB/s, and not at 100 or 200 KB/s.

**0.3.0:** not run. It disconnects no consumer, but by feed-never-passes-large-commit its clients time out on such a link.

**Cause:** `record_progress` runs when the transport takes a chunk. By inference from the buffer sizes' effect, the socket's buffers hold megabytes, and become writable again only after more than 5 s. A disconnected consumer subscribes again, is refused, and so disconnects the next one.

**Suggested fix:** state the limit in docs/change-feed.md: a consumer below about 0.5 MB/s may count as stalled. Or raise `PAGE_STALL_TIMEOUT`, or set `TCP_NOTSENT_LOWAT` on the connection. None was built.

**Test:** [`reproductions/fragments/slow-consumers-disconnect-each-other`](../../reproductions/fragments/slow-consumers-disconnect-each-other/run), which is expected to fail.
