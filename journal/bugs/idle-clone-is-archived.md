# An archiver takes an idle clone of a disk for its store

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it designed [the ownership of an archive](../archive-ownership.md).
- **Symptom:** A copy of a store's disk runs elsewhere on the same timeline, and has the archived position. An archiver of that clone writes complete rounds, so `latest` lacks the original's acknowledged commits.
- **Cause:** The archived position is a store's only proof, and both have it until the records of either are archived.
- **Tried:** No fix was built. Requiring the archived address, as for a new timeline, would need a flag whenever a store moves or a group changes its members, and equal host names in a test network defeat it.
- **Test:** `an_archiver_of_an_idle_clone_makes_no_time_restorable` in `replication/archive/ownership.rs`, expected to fail.
