# An abandoned restore that first starts after its replacement serves old rows

Status: fixed
Scripts: dates/late-started-abandoned-restore-serves

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** A restored single node first started after the restore had been repeated elsewhere. It listed the current restore as abandoned, and served new clients, also after a restart. Every clock was right.
- **Cause:** It compared the sibling's time with the start of its process.
- **Fix:** It compares that with the time of its own restore, as a group does. Only a node that release 0.3.0 has restored still uses its start.
- **Cost:** [A chosen restore that precedes a rejected one](rejected-restore-stops-current-group.md) has the same disk and request, and now stops on a single node too. Wrong answers are worse than that outage.
- **Changed tests:** The model in `timelines/ancestry.rs` required every first run to serve beside any sibling, and so failed. With the same seeds, it now requires the mark if the sibling is later and dated so. **It is weaker in one case:** it allows the mark if a wrong clock dates an earlier sibling later, which is that open bug. `a_restore_that_first_starts_after_a_later_one_has_served_refuses_only_its_clients` asserted this bug's result. It remains as the expected failure of that open bug.
- **Test:** `an_abandoned_restore_that_first_starts_after_the_current_one_stops_serving` in `end_to_end/fleet/timelines.rs`.
