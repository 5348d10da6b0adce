# `read_commits()` returns one response instead of all commits that have arrived, so a batching consumer falls ever further behind

Status: fixed
Scripts: history/read-commits-returns-one-response

- **Found by:** a model tester, on real processes.
- **Symptom:** A consumer that took 0.1 s for each batch got one commit for each call, and lagged by 26 s after 30 s.
- **Cause:** A member sends a response as often as every millisecond, HTTP/2 buffers megabytes of them, and each call took one.
- **Fix:** After its first response, a read merges those that have arrived, up to about 4 MiB, and keeps a failure behind them for the next read. Java and Python receive that much ahead. Python's thread replaces a timer thread for each response.
- **Options that lost:** A smaller flow-control window would make the member merge the commits, but slows a catch-up on a distant link. A member cannot tell that its consumer is busy.
- **Cost:** Up to 4 MiB more for each feed in Java and Python. A Python read that finds a backlog waits 0.5 ms for its end.
- **Test:** `read_commits_merges_the_responses_that_have_arrived` in `crates/xalog/tests/replication/change_feed.rs`, and its twins in Java and Python.
