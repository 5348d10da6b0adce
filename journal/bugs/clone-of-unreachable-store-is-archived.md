# An archiver takes an idle clone for its store if it cannot reach the original

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed [the case of a reachable original](idle-clone-is-archived.md).
- **Symptom:** A clone of a store's disk had the archived position, and its archiver could not reach the original. It wrote complete rounds, so `latest` lacked the original's commits.
- **Cause:** The archiver took the silence of the archived endpoint for proof that the store had moved.
- **Fix:** It leaves the store's entry unchanged, and asks that endpoint again in each round, until the store at the new one has logged a record since its start, or the operator passes `--accept-history-change`. [A later fix](written-clone-is-archived.md) requires the flag after a write too.
- **Option that lost at first:** The flag for every new address, which would stop the archive at each move.
- **Cost:** After an idle store has moved, no later time of the fleet is restorable until its first write or the flag. The archiver logs that, and the alert on the restorable time fires.
- **Test:** `an_archiver_of_an_idle_clone_of_an_unreachable_store_makes_no_time_restorable` and `an_archiver_follows_a_store_to_another_host_name_and_with_the_flag_to_another_address` in `replication/archive/ownership.rs`. The first fails if the archiver takes an unproven move for a proven one.
