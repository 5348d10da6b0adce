# A moved subject's vote stays in doubt beside another subject's sibling

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that fixed [the case without a sibling](moved-subject-leaves-vote-in-doubt.md), by reading.
- **Symptom:** A vote's subject moves to another application. If another subject of its first application has voted or committed on a second store, that store refuses every resolver, and an operator must decide the vote. So it does without a sibling, if the application's name or `write` list in that store's claim differs from the vote's.
- **Cause:** A node cannot tell a moved subject from [a name that two stores use for different applications](equal-names-on-two-stores-split-booking.md).
- **Considered:** Accepting equal labels for a sibling, which would count a forged vote.
- **Left to try:** An ID for each application in the rules, equal on all stores.
- **Test:** `vote_follows_its_committed_sibling_after_its_subject_has_moved_to_another_application` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs` is expected to fail.
