# `read_commits()` returns one response instead of all commits that have arrived, so a batching consumer falls ever further behind

Status: open
Rank: 4
Scripts: history/read-commits-returns-one-response

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise: a copy is minutes out of date under a light load, without any error.

**Promise:** docs/change-feed.md lists `read_commits()` and `readCommits()` under "All that have arrived", and advises storing the position with each batch (promise (a)). The docstrings return none only "after about half a second without any".

**Trigger (plain use):** the consumer takes 0.1 s to store each batch, and the store has 70 commits a second.

**Expected:** about 7 commits for each call, and a lag of 0.1 s.
**Got:** one commit for each call: 297 of 2,147, and a lag of 26 s after 30 s. Empty responses queue too. After a pause of 10 s, and a second after 20 commits, the next 19 or 20 calls return nothing at once, in Python and in Java. So an empty result does not mean that the consumer is current.

**Runs:** 3 of 3; control (a batch takes no time) 0 of 2.

**Cause:** a member sends a response as often as every millisecond, and HTTP/2 buffers megabytes of them (Java: 8 MiB), so flow control does not merge them. Each call takes exactly one (`_change_feed.py:140`, ChangeFeed.java's `readCommits`, crates/xalog-client/src/change_feed.rs:89).

**Suggested fix:** after the first response, also take those that are already buffered, up to a size limit.

**Test:** [`reproductions/history/read-commits-returns-one-response`](../../reproductions/history/read-commits-returns-one-response/run), which is expected to fail.

The promises:

- (a) A subscription without a position starts at the present, answers at once and at least every second, and advances its position without matching commits; the clients' batch calls return at least twice a second.
