# An archiver takes an idle clone for its store if it cannot reach the original

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed [the case of a reachable original](idle-clone-is-archived.md).
- **Symptom:** A clone of a store's disk has the archived position. Its archiver cannot reach the original, or an equal host name leads it to the clone. It writes complete rounds, so `latest` lacks the original's commits.
- **Proof, while the original stays unreachable:** In one run the disk is copied, and the original serves on behind a partition. In another it is moved. The archive, the disk and every response are equal, and the second must be archived. A flag for each new address would cover only different host names, and stop the archive at every move.
- **Untried:** The archiver asks only once, so it continues beside an original that was down for 4 s, and [locks out the original's archiver](clone-locks-out-original-archiver.md). It could ask in each round until the store at the new address has logged a record.
- **Test:** `an_archiver_of_an_idle_clone_of_an_unreachable_store_makes_no_time_restorable` in `replication/archive/ownership.rs`, expected to fail.
