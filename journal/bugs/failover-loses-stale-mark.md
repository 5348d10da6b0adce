# A failover lost the mark of a stale store

Status: open, in part
Scripts: core9/second-client-sees-stale-mark-early

- **Found by:** a model tester, who saw it once in a group and once with a mirror.
- **Symptom:** a client's history point shows that a replicated store is old, and the client gets `STALE_STORE`. The leader dies at once, and its successor serves the old rows to other clients.
- **Cause:** the mark is a property of the manifest, which reaches the other copies with the next snapshot.
- **Fix:** the reply to that client waits until every connected copy has installed the mark, for at most 5 s. After an earlier failover the client has no answer, and presents its point to the successor. A copy that is down or slower can still lack the mark, until a client presents the point again. A log record would need only the usual confirmation, but the mark must be removable by `accept-data-loss` and by a catch-up.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `every_mirror_has_the_stale_mark_before_its_client_learns_of_it`.

## What remains

In both cases a client has got `STALE_STORE`, the leader fails, and its successor serves the old rows until a client presents its point again. The tests are in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs`, and are expected to fail. `successor_is_stale_after_the_reply_to_the_only_client` is their control.

- **A second client.** Only the request that sets the mark waits, for 0.7 to 0.9 s on real processes. `check_not_stale` refuses every other request at once. A model tester showed it in 3 of 3 trials. Left to try: let every refusal wait for the same installation. Test: `successor_is_stale_after_the_first_reply_to_one_of_two_clients`.
- **A copy that is down.** Its log is as long as that of a copy with the mark, so it can win the election. Left to try: write a record with the mark, so that a copy without it loses. Test: `successor_is_stale_although_it_was_unreachable_when_the_mark_was_set`.
