# After `os.fork`, the parent's idle Python client never reconnects, and misses its store's move

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](idle-client-misses-two-moves.md).
- **Symptom:** After a fork and one `replace-member` of a single node, every request went to the old address.
- **Cause:** A fork cancels every worker, and only a request started another.
- **Fix:** The parent starts a reconnecting worker for each of those connections. The connection keeps the time of the next attempt, so frequent forks do not postpone it. The child connects at its next request, because most children never use an inherited client.
- **Test:** `test_idle_parent_reconnects_between_forks`.
