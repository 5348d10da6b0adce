# An expired commit can pass for a rollback if both of a machine's clocks stop

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A machine's monotonic and wall clocks both stop for over half of `--outcome-retention`, as in a suspended virtual machine. It understates the age of a vote or a commit, so an outcome that has expired elsewhere [passes for a rollback](k20-unproven-decisions.md).
- **Fixed part:** `xalog transaction` and a fleet backup also measure a vote's age by the wall clock of the store that lacks the outcome. That only adds doubt, and costs a decision if the two clocks differ by half of the period. `missing_outcome_is_doubted_if_the_vote_is_old_by_the_clock_of_the_other_store` in `end_to_end/fleet/lookup.rs` tests it.
- **Left to try:** The same comparison in the Java resolver, in the clients' `resolve_outcome`, and in snapshots, which flag the key instead of refusing it. Their responses and messages lack the other machine's time.
- **Test:** None for those.
