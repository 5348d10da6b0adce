# A newer disk that returns after an election on older ones discards up to 32 batches

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A newer disk silently discards up to 32 acknowledged batches when it returns after an election on older disks, or after a wrong `admit-member`. [journal/bugs/k7-short-tail-is-discarded.md](../../journal/bugs/k7-short-tail-is-discarded.md).

Observed. `newer_disk_keeps_only_a_long_tail_after_an_election_on_older_disks` asserts it. Operator: rarely, though the manual prescribes `admit-member`. Proof. Untried and rejected: save the discarded tail in a file.
