# A client of a rehearsal copy stops a group that was restored in the last 12 days

Status: fixed
Scripts: operator14/rehearsal-stops-recently-restored-group

- **Found by:** a model tester, on real processes.
- **Symptom:** A group has accepted a loss. Its backup is restored for a rehearsal, whose client then connects to the group. Every client gets `STALE_STORE`, across restarts. Nothing is lost.
- **Cause:** [A restored copy is recognized](k57-client-of-copy-stops-original.md) by a counter step of 2^20. After the group's own loss, the step is only the seconds between the two restores.
- **Fix:** A point names its [timeline](../timelines.md), so the group recognizes a descendant exactly. `xalog restore --rehearsal` gives the copy another store ID, which protects a single node too.
- **First attempt:** A lower threshold. At 1 it ends the outage, but a group whose members were reverted together keeps serving, and `a_group_refuses_only_the_client_of_a_restored_copy` fails. Any value N does that to a group that has lost N epochs, because a point from a restore N seconds later has the same counter.
- **Options that lost:** A tag of the last accepted loss in the incarnation's random half weakens the detection of forks, and earlier releases' incarnations would match it by chance.
- **Test:** `crates/xalog/tests/end_to_end/store_identity.rs`, `a_recently_restored_group_refuses_only_the_client_of_a_restored_copy`.
