# A failover lost the mark of a stale store

Status: fixed
Scripts: none

- **Found by:** a model tester, who saw it once in a group and once with a mirror.
- **Symptom:** a client's history point shows that a replicated store is old, and the client gets `STALE_STORE`. The leader dies at once, and its successor serves the old rows to other clients.
- **Cause:** the mark is a property of the manifest, which reaches the other copies with the next snapshot.
- **Fix:** the reply to that client waits until every connected copy has installed the mark, for at most 5 s. After an earlier failover the client has no answer, and presents its point to the successor. A copy that is down or slower can still lack the mark, until a client presents the point again. A log record would need only the usual confirmation, but the mark must be removable by `accept-data-loss` and by a catch-up.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `every_mirror_has_the_stale_mark_before_its_client_learns_of_it`.
