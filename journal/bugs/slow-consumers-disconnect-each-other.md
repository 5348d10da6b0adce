# The node disconnects consumers that are reading a large commit slowly, and each starts it again

Status: fixed
Scripts: fragments/slow-consumers-disconnect-each-other

- **Found by:** a model tester, on real processes, as a limit of the fix of [feed-never-passes-large-commit](feed-never-passes-large-commit.md).
- **Symptom:** Five consumers read a commit of 56 MiB at 280 KB/s each. In 240 s the node closed 69 connections, and one consumer had the commit.
- **Cause:** The node sees progress only when the socket takes a chunk, and a full send buffer of megabytes took none for over 5 s. Each disconnected consumer returned, and displaced the next.
- **Fix:** `TCP_NOTSENT_LOWAT` keeps 128 KiB unsent, so the socket takes each chunk as the consumer reads one. The oldest pages are not evicted for being slow. A timeout that doubled with each disconnection came first, and [blocked fast consumers](slow-consumers-block-fast-one.md).
- **Result:** With that timeout, in 120 s the script saw no disconnection at 200 KB/s, and one at 20 KB/s.
- **Cost:** A backlogged connection needs more writes, which we did not measure.
- **Tests:** `slow_consumers_that_exceed_the_budget_all_finish`, in which none of 14 finishes without the protection, `a_full_socket_becomes_writable_after_its_client_has_read_a_few_chunks` and `the_oldest_pages_are_evicted_only_after_the_stall_timeout` in `xalog-server`.
