# A moved subject's vote stays in doubt beside another subject's sibling

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case without a sibling](moved-subject-leaves-vote-in-doubt.md), by reading. No release has it.
- **Symptom:** A vote's subject moved to another application. A store on which another subject of its first application had voted or committed refused every resolver.
- **Cause and fix:** Those of that case.
- **Test:** `vote_follows_its_committed_sibling_after_its_subject_has_moved_to_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
- **Changed tests:** In `crates/xalog-access/src/owner.rs`, two tests expected a moved subject not to match, which is this bug. That row of `owners_of_one_application_stay_the_same_through_changes_of_the_rules` now expects a match, and `remote_name_does_not_count_for_a_subject_that_the_local_rules_have` uses two stores' rules instead of a move. `moved_subject_does_not_join_its_new_application_with_its_former_one` checks that the move grants nothing.
