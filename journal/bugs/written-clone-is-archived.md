# An archiver takes a clone for its store if the clone has taken a write, or has the same host name

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the idle clone](clone-of-unreachable-store-is-archived.md).
- **Symptom:** A clone of a store's disk has the archived position, and its archiver uses the original's archive. It cannot reach the original, and the clone takes a write; or an equal host name leads it to the clone. It writes complete rounds, so `latest` lacks the original's commits. The original's archiver then warns of an old disk, or exits with 2.
- **Proof:** In one run the disk is copied, and the original serves on behind a partition. In another it is moved. The archive, the disk and every response are equal, and the second must be archived. A flag for each new address would cover only different host names, and stop the archive at every move.
- **Tried:** Waiting for the store's first write, which excludes an idle clone.
- **Test:** `an_archiver_of_a_written_clone_of_an_unreachable_store_makes_no_time_restorable` in `replication/archive/ownership.rs`, expected to fail.
