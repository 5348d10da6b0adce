# A feed waits without an error behind a link that closes every connection in the middle of a commit

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, by reading. It is a regression of [a fix for slow consumers](fragments-do-not-restart-feed-timeout.md), whose trigger needs no faulty link.
- **Symptom:** A proxy closes each connection after 2 MiB, and the next commit has 5 MiB. The read returns only when that ends, instead of failing with a retryable error. No commit is lost. The test shows it in Python; Rust and Java have the same rule.
- **Cause:** Each failure that follows a fragment restarts the request timeout, but a new subscription starts the commit again.
- **Left to try:** Counting fragments as progress only beyond the furthest byte of that commit so far. That would fail a consumer that the node evicts repeatedly at the same length, so the node would have to name an eviction. No fix has been tried.
- **Test:** `test_link_that_never_delivers_a_whole_commit_fails_the_read` in `clients/python/tests/test_change_feed.py` is expected to fail.
