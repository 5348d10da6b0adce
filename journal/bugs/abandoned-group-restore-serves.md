# An abandoned restore of a group serves new clients

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed [the case of a single node](abandoned-restore-serves.md).
- **Symptom:** A group starts on the directories of a restore that a later one has replaced. It refuses a client of the later restore, but gives new clients old rows, and acknowledges their writes.
- **Cause:** A group whose members confirm each other never marks itself stale for another timeline's point.
- **Tried:** No fix was built. The rule for a single node counts starts, and a group has one at each election. A client of the abandoned restore could then stop the current group after any failover, and the remedy refills every follower.
- **Test:** `an_abandoned_restore_of_a_group_stops_serving_once_it_has_seen_the_current_one` in `end_to_end/fleet/timelines.rs`, expected to fail.
