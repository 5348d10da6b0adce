# At a new address, the archiver advises the flag for a move without naming an old disk

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the refusal of clones](written-clone-is-archived.md), on real processes.
- **Symptom:** A store moved to a new address from an outdated copy of its directory. The archiver gave the advice of every correct move, and that flag also accepts lost records, so `latest` then had half of a booking.
- **Cause:** The refusal of a possible clone preceded the check of the archived position.
- **Fix:** The archiver checks the position first, without taking it as a proof of the store, and names the lost records.
- **Test:** `an_archiver_names_an_old_disk_at_another_address` in `replication/archive/ownership.rs`.
