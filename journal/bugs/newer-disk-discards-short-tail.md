# A newer disk that returns after an election on older ones discards up to 32 batches

Status: open, in part
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A newer disk returns after an election on older disks, or after a wrong `admit-member`. Up to 32 acknowledged batches of it are replaced by the group's history.
- **Fix, in part:** That was silent, and left nothing. Before a file set replaces batches with records that its history lacks, the member now saves them in `log/INCARNATION-RECORD.discarded`, and logs a warning with the first record and the file. A damaged copy saves those that are intact.
- **Cost:** Most failovers under load leave such a file and warning on the former leader, whose batches nobody had acknowledged. It keeps the files of the latest 8 incarnations, each of about 8 MiB at most, or of one large branch.
- **Still open:** The commits do not return to the store. On a volume without space for the file there is only the warning, and a copy that is deleted as a whole to make room for a transfer saves nothing. `xalog dump` does not read the file.
- **Proof:** [Two runs have equal disks and messages](k7-short-tail-is-discarded.md#what-remains-in-a-group), and one is an ordinary failover. A second reading found no difference between them. Refusing the member would need an operator after most failovers, and would restore nothing, because the successor has reused the keys and sequence numbers.
- **Test:** `newer_disk_keeps_only_a_long_tail_after_an_election_on_older_disks` requires the saved batches. It required that no file has the row, and now that no segment has. The loss itself is the expected failure of [the reverted disks](several-reverted-disks-lose-records.md).
