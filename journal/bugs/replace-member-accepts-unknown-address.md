# `replace-member` with a misspelled address reports that a learner counts

Status: fixed
Scripts: followup/replace-member-accepts-unknown-address

- **Found by:** a model tester, on real processes.
- **Symptom:** with a learner as NEW and another spelling of OLD, the command exits with 0 and changes nothing. The operator then empties the only voter.
- **Cause:** the leader took any listed NEW beside an unlisted OLD for a repetition of a finished command. `remove-member` did the same for any unlisted address.
- **Fix:** from format 5 on, a member records whom it has replaced, and the leader refuses any other unlisted OLD. Without that record, it refuses unless NEW is a voter. For both commands it calls an unlisted address, and refuses if a member answers there. A command that still finds nothing to remove says so and lists the members, and `replace-member` prints NEW's real role.
- **Options that lost:** refusing every unlisted address would break the promise that a command may be repeated. The first fix did that for every learner.
- **Cost:** one field of the stored membership. In format 4, repeating the finished replacement of a learner exits with 4. A command for an unlisted address that is silent takes 1 s longer.
- **Tests:** `a_learner_does_not_replace_an_address_that_is_not_listed` in `crates/xalog-replication/src/control/tests.rs`, and `a_change_for_an_address_that_is_not_listed_reports_that_it_removes_nothing` and `the_replacement_of_a_learner_may_be_repeated_with_the_same_address_only` in `crates/xalog/tests/replication/membership.rs`.
