# An abandoned restore of a group serves new clients

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed [the case of a single node](abandoned-restore-serves.md).
- **Symptom:** A group starts on the directories of a restore that a later one has replaced. It refuses a client of the later restore, but gives new clients old rows, and acknowledges their writes.
- **Cause:** A group whose members confirm each other never marks itself stale for another timeline's point.
- **Fix:** [A timeline's ID has its time](../dated-timelines.md), and a store marks itself stale for a sibling that is dated after its own timeline. [A wrong clock](wrong-clock-hides-later-restore.md) can hide that order.
- **Cost:** A client of a later sibling that was meant as a test, and restored without `--rehearsal`, [stops the group](rejected-restore-stops-current-group.md). So could [a failover after a wrong clock](failover-forgets-refused-sibling.md).
- **Test:** `an_abandoned_restore_of_a_group_stops_serving_once_it_has_seen_the_current_one` and `the_current_restore_of_a_group_refuses_only_the_client_of_an_earlier_one_after_a_handover` in `end_to_end/fleet/timelines.rs`.
