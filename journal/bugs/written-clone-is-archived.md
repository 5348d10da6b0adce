# An archiver takes a clone for its store if the clone has the same address

Status: open, in part
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the idle clone](clone-of-unreachable-store-is-archived.md).
- **Symptom:** A clone of a store's disk has the archived position, and its archiver uses the original's archive. An equal host name leads it to the clone. It writes complete rounds, so `latest` lacks the original's commits. The original's archiver then warns of an old disk, or exits with 2.
- **Fixed part:** At another address, a clone passed once it had taken a write. A second reader, a model, saw that the proof below leaves a refusal there. If the archived address is silent, a store that has started since the archived position now needs `--accept-history-change`, which also removes the search for a write.
- **First version:** It compared only the position's incarnation, which an empty store lacks, so `an_archiver_copies_a_backlog_beside_one_that_cannot_reach_the_store` failed. The base's incarnation counts too.
- **Cost:** After a store has moved to addresses that are all new, no later time is restorable until the archiver has that flag. Its `--endpoints` must change then anyway, and it logs the flag.
- **Proof for the same address:** In one run the disk is copied, and the original serves on in another network. In another the node has only restarted. The archive, the disk and every response are equal. Refusing both would stop the archive whenever a store and its archiver restart together.
- **Changed tests:** Two required that a moved store is archived after a write, without the flag. `an_archiver_follows_a_store_to_another_host_name_and_with_the_flag_to_another_address` replaces them.
- **Test:** In `replication/archive/ownership.rs`, `an_archiver_of_a_written_clone_of_an_unreachable_store_makes_no_time_restorable`. `an_archiver_of_a_clone_with_the_address_of_its_original_makes_no_time_restorable` is expected to fail.
