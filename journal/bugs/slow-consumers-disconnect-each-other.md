# The node disconnects consumers that are reading a large commit slowly, and each starts it again

Status: fixed
Scripts: fragments/slow-consumers-disconnect-each-other

- **Found by:** a model tester, on real processes, as a limit of the fix of [feed-never-passes-large-commit](feed-never-passes-large-commit.md).
- **Symptom:** Five consumers read a commit of 56 MiB at 280 KB/s each. In 240 s the node closed 69 connections, and one consumer had the commit.
- **Cause:** The node sees progress only when the socket takes a chunk, and a full send buffer of megabytes took none for over 5 s. Each disconnected consumer returned, and displaced the next.
- **Fix:** `TCP_NOTSENT_LOWAT` keeps 128 KiB unsent, so the socket takes each chunk as the consumer reads one. A still slower consumer cannot be told from a stalled one at first, so the timeout doubles with each disconnection, up to 160 s, until a large page ends without one.
- **Result:** In 120 s the script saw no disconnection at 200 KB/s, and one at 20 KB/s.
- **Cost:** A backlogged connection needs more writes, which we did not measure. Stalled consumers may keep their memory for longer than 5 s if several are disconnected in turn.
- **Tests:** `a_full_socket_becomes_writable_after_its_client_has_read_a_few_chunks` and `consumers_that_need_12_s_for_a_chunk_stop_disconnecting_each_other` in `xalog-server`.
