# A newer disk that returns after an election on older ones discards up to 32 batches

Status: open, in part
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A newer disk returns after an election on older disks, or after a wrong `admit-member`. Up to 32 acknowledged batches of it are replaced by the group's history.
- **Fix, in part:** That was silent, and left nothing. Before a file set replaces batches with records that its history lacks, the member now saves them in `log/INCARNATION-RECORD-LENGTH.discarded`, and logs a warning with the first record and the file. A damaged copy saves those that are intact.
- **Second fix:** Three paths still deleted such batches without a trace, and two of them tails of any length:
    - On a full volume there was only the warning. The member now deletes its staged and unused files, and refuses the file set if the batches still do not fit.
    - A copy that was deleted as a whole, to make room for a transfer, was neither checked nor saved. That request now carries the sender's history, and takes the same steps as an installation.
    - A damaged copy was not checked for a long tail, and saved only its last 32 batches. It now keeps such a tail, as an intact one does.
- **Cost:** Most failovers under load leave such a file and warning on the former leader, whose batches nobody had acknowledged. It keeps the latest 8 files, each of about 8 MiB at most, or of one large branch. A former leader without that much space, including its reserve, stays out until space is freed. A leader of 0.3.0 sends no history with a discard, so an upgraded follower [obtains it first](upgraded-former-leader-refuses-refill.md).
- **Still open:** The commits do not return to the store. `xalog dump` does not read the file.
- **Proof:** [Two runs have equal disks and messages](k7-short-tail-is-discarded.md#what-remains-in-a-group), and one is an ordinary failover. A second reading found no difference between them. Refusing the member would need an operator after most failovers, and would restore nothing, because the successor has reused the keys and sequence numbers.
- **Test:** `newer_disk_keeps_only_a_long_tail_after_an_election_on_older_disks` requires the saved batches. It required that no file has the row, and now that no segment has. Three more `newer_disk_` tests beside it, in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs`, failed without the second fix. The loss itself is the expected failure of [the reverted disks](several-reverted-disks-lose-records.md).
