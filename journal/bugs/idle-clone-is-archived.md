# An archiver takes an idle clone of a disk for its store

Status: fixed
Scripts: none

- **Found by:** a model, while it designed [the ownership of an archive](../archive-ownership.md).
- **Symptom:** A copy of a store's disk runs elsewhere on the same timeline, and has the archived position. An archiver of that clone writes complete rounds, so `latest` lacks the original's acknowledged commits.
- **Cause:** The archived position is a store's only proof, and both have it until the records of either are archived.
- **Fix:** An archiver whose endpoint shares no address with the archived one first asks that one. If it serves the store under another incarnation, there are two copies, and the archiver exits with 2. A store that has moved, or has another host name, needs no flag. Requiring the archived address lost for that reason. [An original that does not answer](clone-of-unreachable-store-is-archived.md) needed a second fix.
- **Cost:** The first round after a move waits up to 2 s for the old address.
- **Test:** `an_archiver_of_an_idle_clone_makes_no_time_restorable` and `an_archiver_follows_a_store_to_another_host_name_and_with_the_flag_to_another_address` in `replication/archive/ownership.rs`.
