# An abandoned restore serves new clients if no clock dates the current one after it

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it [dated the timelines](../dated-timelines.md).
- **Symptom:** An abandoned restore is a group, or a single node in its first run. It refuses only the client of the current restore if release 0.3.0 ran that restore, or the group's, or if that machine's clock put it before the abandoned one or in the future. A single node that release 0.3.0 has restored also misses a restore from before its first start.
- **Proof, for a rule within the node:** A's restore precedes B's, whose clock is an hour slow, and B's client reaches A. Or B's restore precedes A's, with right clocks, and B's client reaches A, which is the normal course of a repeated restore. A's disk, its clock and the request are equal. It must stop in the first run, and serve in the second.
- **Untried:** An archive is a third party, which could order the restores from its plans. A backup cannot.
- **Test:** `an_abandoned_restore_stops_serving_although_the_clock_of_the_current_restore_was_slow` in `end_to_end/fleet/timelines.rs`, expected to fail.
